package controlclient

import (
	"context"
	"iter"
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// maxSurveyBytes bounds the requests that one SurveyNodes has in progress.
const maxSurveyBytes = 64 << 20

// SurveyNode sends request, with the node's id, to a store or a controller. It returns nil without an answer.
func (c *Client) SurveyNode(
	ctx context.Context, node *protocol.NodeAddress, request *protocol.SurveyRequest,
) *protocol.SurveyResponse {
	timeout := heartbeatTimeout
	if request.NewCopy != nil {
		timeout = requestTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addressed := &protocol.SurveyRequest{
		ClusterId: request.ClusterId, StoreId: node.GetStoreId(), NewCopy: request.NewCopy,
		KnownVersion: request.KnownVersion, IncludeRoutes: request.IncludeRoutes, IncludeWaits: request.IncludeWaits,
		IncludeControllers: request.IncludeControllers,
	}
	response := &protocol.SurveyResponse{}
	if c.pool.Call(ctx, transport.NewTarget(node), protocol.MethodSurvey, addressed, response) != nil {
		return nil
	}
	return response
}

// surveyRandomStores is SurveyNodes for a few of stores, which it reorders. Any one may be silent or outdated.
func (c *Client) surveyRandomStores(
	ctx context.Context, stores []*protocol.NodeAddress, request *protocol.SurveyRequest,
) iter.Seq2[uint64, *protocol.SurveyResponse] {
	const surveyedCount = 3
	rand.Shuffle(len(stores), func(left, right int) { stores[left], stores[right] = stores[right], stores[left] })
	return c.SurveyNodes(ctx, stores[:min(len(stores), surveyedCount)], request)
}

// LearnMembers asks some of stores for the controllers, all of which may have been replaced while this node was cut off.
func (c *Client) LearnMembers(ctx context.Context, clusterID uint64, stores []*protocol.NodeAddress) {
	for _, response := range c.surveyRandomStores(ctx, stores, &protocol.SurveyRequest{ClusterId: clusterID, IncludeControllers: true}) {
		c.addAddresses(response.ControllerAddresses)
	}
}

// SurveyNodes calls SurveyNode for all nodes concurrently, and yields the answers by store id as they
// arrive. The calls that remain when the loop ends continue until ctx ends.
func (c *Client) SurveyNodes(
	ctx context.Context, nodes []*protocol.NodeAddress, request *protocol.SurveyRequest,
) iter.Seq2[uint64, *protocol.SurveyResponse] {
	type answer struct {
		storeID  uint64
		response *protocol.SurveyResponse
	}
	return func(yield func(uint64, *protocol.SurveyResponse) bool) {
		answers, slots := make(chan answer, len(nodes)), make(chan struct{}, 1+maxSurveyBytes/(1+request.SizeVT()))
		go func() {
			for _, node := range nodes {
				slots <- struct{}{}
				go func() {
					answers <- answer{node.StoreId, c.SurveyNode(ctx, node, request)}
					<-slots
				}()
			}
		}()
		for range nodes {
			if next := <-answers; next.response != nil && !yield(next.storeID, next.response) {
				return
			}
		}
	}
}

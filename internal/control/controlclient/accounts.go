package controlclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// fenceTimeout covers the elections that replace a silent store.
	fenceTimeout       = 10 * time.Second
	fenceRetryInterval = 100 * time.Millisecond
)

// SetPrivileges replaces the catalog's privileges if their version is expectedVersion. In either
// case Get then returns the current ones. It succeeds only once no router with older ones is served.
func (w *Watcher) SetPrivileges(ctx context.Context, expectedVersion uint64, privileges []byte) (swapped bool, err error) {
	return w.swapPrivileges(ctx, &protocol.SetPrivilegesRequest{
		ExpectedVersion: expectedVersion, Privileges: privileges, RevokesAccess: true,
	})
}

// ExtendPrivileges is SetPrivileges for a change that takes no access away, which needs no store.
func (w *Watcher) ExtendPrivileges(ctx context.Context, expectedVersion uint64, privileges []byte) (swapped bool, err error) {
	return w.swapPrivileges(ctx, &protocol.SetPrivilegesRequest{ExpectedVersion: expectedVersion, Privileges: privileges})
}

func (w *Watcher) swapPrivileges(ctx context.Context, request *protocol.SetPrivilegesRequest) (swapped bool, err error) {
	request.RequestId = newRequestID()
	for deadline := time.Now().Add(fenceTimeout); ; {
		response, err := callLeaderWithin[protocol.SetPrivilegesResponse](
			ctx, w.client, protocol.MethodSetPrivileges, requestTimeout, w.client.getChangeTimeout(), request)
		if err != nil {
			return false, err
		}
		if len(response.UnconfirmedStoreIds) == 0 {
			_, err = w.Refresh(ctx)
			return response.Swapped, err
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, fenceRetryInterval) != nil {
			return true, sqlerror.New(sqlerror.OutcomeUnknown, "the change is saved, but the stores %s have not confirmed it, "+
				"so a cut-off router may still allow the old access; it is confirmed once a later ALTER USER succeeds",
				protocol.FormatIDs(response.UnconfirmedStoreIds))
		}
	}
}

// MayHaveMissedRevocation reports false only if it can prove that no statement has yet
// returned which revoked access after the privileges version knownVersion.
func (w *Watcher) MayHaveMissedRevocation(ctx context.Context, knownVersion uint64) bool {
	if w.copiedMinVersion.Load() > knownVersion {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	request := &protocol.GetCatalogRequest{KnownVersion: w.Get().GetVersion(), BinaryVersion: binaryVersion}
	response, err := callLeader[protocol.GetCatalogResponse](ctx, w.client, protocol.MethodGetCatalog, requestTimeout, request)
	return err != nil || response.MinPrivilegesVersion > knownVersion
}

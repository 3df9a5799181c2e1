// Package dashboard serves a page that shows a cluster's load, splits, moves and failures.
//
// The leading controller measures the cluster and keeps the history; this package relays both
// as JSON and holds no state, so every node serves the same page. The page inserts every string
// from the cluster as text. The caller provides authentication.
package dashboard

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

//go:embed static
var staticFiles embed.FS

// fetchTimeout is short, so that the page soon learns which controllers do not answer.
const fetchTimeout = 2 * time.Second

// Controller is the part of controlclient.Client that the dashboard reads.
type Controller interface {
	GetOverview(context.Context) (*protocol.Overview, error)
	ListLoadSamples(context.Context, *protocol.ListLoadSamplesRequest) (*protocol.ListLoadSamplesResponse, error)
	CollectActivity(context.Context, *protocol.ActivityRequest) (*protocol.Activity, error)
	GetAddresses() []string
	ProbeController(
		ctx context.Context, address string, request *protocol.ProbeControllerRequest,
	) (*protocol.ProbeControllerResponse, error)
}

type server struct{ controller Controller }

// Register serves the dashboard under /dashboard/ on mux and redirects / to it.
func Register(mux *http.ServeMux, controller Controller) {
	s := server{controller}
	files, _ := fs.Sub(staticFiles, "static") // Fails only for an invalid name.
	mux.Handle("GET /{$}", http.RedirectHandler("/dashboard/", http.StatusFound))
	mux.Handle("GET /dashboard/", addSecurityHeaders(http.StripPrefix("/dashboard/", http.FileServerFS(files))))
	mux.Handle("GET /dashboard/overview", addSecurityHeaders(http.HandlerFunc(s.serveOverview)))
	mux.Handle("GET /dashboard/history", addSecurityHeaders(http.HandlerFunc(s.serveHistory)))
	mux.Handle("GET /dashboard/statements", addSecurityHeaders(http.HandlerFunc(s.serveStatements)))
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

func (s server) serveOverview(writer http.ResponseWriter, request *http.Request) {
	s.relayResponse(writer, request, func(ctx context.Context) (proto.Message, error) {
		return s.controller.GetOverview(ctx)
	})
}

func (s server) serveStatements(writer http.ResponseWriter, request *http.Request) {
	const shownCount = 10
	s.relayResponse(writer, request, func(ctx context.Context) (proto.Message, error) {
		activity, err := s.controller.CollectActivity(ctx, &protocol.ActivityRequest{Kind: protocol.ActivityKind_ACTIVITY_RECENT_STATEMENTS})
		if err == nil {
			activity.Compact(shownCount)
		}
		return activity, err
	})
}

func (s server) serveHistory(writer http.ResponseWriter, request *http.Request) {
	query := &protocol.ListLoadSamplesRequest{}
	for name, field := range map[string]*int64{"start": &query.StartTime, "end": &query.EndTime, "step": &query.Step} {
		var err error
		if *field, err = strconv.ParseInt(request.URL.Query().Get(name), 10, 64); err != nil {
			http.Error(writer, "invalid "+name+": expected milliseconds in decimal", http.StatusBadRequest)
			return
		}
	}
	s.relayResponse(writer, request, func(ctx context.Context) (proto.Message, error) {
		return s.controller.ListLoadSamples(ctx, query)
	})
}

func (s server) relayResponse(
	writer http.ResponseWriter, request *http.Request, fetch func(context.Context) (proto.Message, error),
) {
	ctx, cancel := context.WithTimeout(request.Context(), fetchTimeout)
	defer cancel()
	response, err := fetch(ctx)
	if err != nil {
		http.Error(writer, s.describeOutage(request.Context(), err), http.StatusServiceUnavailable)
		return
	}
	replaceInvalidText(response)
	encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(encoded) // Fails only if the client has gone.
}

// replaceInvalidText makes every string field UTF-8, which JSON requires. An event can quote a binary key.
func replaceInvalidText(message proto.Message) {
	_ = protorange.Range(message.ProtoReflect(), func(values protopath.Values) error { // The callback never fails.
		last := values.Index(-1)
		text, isText := last.Value.Interface().(string)
		if isText && last.Step.Kind() == protopath.FieldAccessStep && !utf8.ValidString(text) {
			validText := protoreflect.ValueOfString(strings.ToValidUTF8(text, "\uFFFD"))
			values.Index(-2).Value.Message().Set(last.Step.FieldDescriptor(), validText)
		}
		return nil
	})
}

// describeOutage names the controllers that this node cannot reach, or else gives cause.
func (s server) describeOutage(ctx context.Context, cause error) string {
	addresses := s.controller.GetAddresses()
	sentences := make([]string, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			if _, err := s.controller.ProbeController(ctx, address, &protocol.ProbeControllerRequest{}); err != nil {
				sentences[index] = fmt.Sprintf(" Controller %s is unreachable.", address)
			}
		})
	}
	probes.Wait()
	if text := strings.Join(sentences, ""); text != "" {
		return "No leading controller answers." + text
	}
	return "No leading controller answers: " + cause.Error()
}

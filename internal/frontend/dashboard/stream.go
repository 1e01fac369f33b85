package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/localhttp"
)

// Reader is the verified watch of a *client.Client.
type Reader interface {
	WaitForChange(ctx context.Context, query *api.Query, height uint64) (*api.QueryResult, uint64, error)
}

// Config configures NewStreamHandler.
type Config struct {
	Reader   Reader
	Observer Observer
	// GetClaims returns the members of `quorate status --format json` that describe the managers.
	GetClaims func(context.Context) any
}

type streamHandler struct {
	Config
	watches watchSet
}

// NewStreamHandler returns the handler that streams the view in a request's query string, as one JSON object a line.
// Each object has the member "connection", and the sections that have changed. The handler does not authenticate
// requests. Its streams and watches end with ctx.
func NewStreamHandler(ctx context.Context, config Config) http.Handler {
	return &streamHandler{Config: config, watches: watchSet{ctx: ctx, watches: map[string]*watch{}}}
}

// stream is the state of one response.
type stream struct {
	view
	handler *streamHandler
	// watches holds the watch of each of the view's queries, and that of the claims.
	watches map[source]*watch
	// sentSections holds the encoding of each section as the browser has it.
	sentSections map[string][]byte
}

// ServeHTTP implements http.Handler.
func (h *streamHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	selected, err := parseView(request.URL.RawQuery)
	if err != nil {
		localhttp.WriteError(writer, http.StatusBadRequest, err)
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.watches.ctx, cancel)()
	s, changed := &stream{view: selected, handler: h, watches: map[source]*watch{}, sentSections: map[string][]byte{}}, wait.NewSignal()
	if err := s.subscribe(ctx, changed); err != nil {
		localhttp.WriteError(writer, http.StatusTooManyRequests, err)
		return
	}
	writer.Header().Set("Content-Type", "application/jsonl")
	controller := http.NewResponseController(writer)
	for {
		// An error means that the browser has gone or does not read.
		if controller.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil ||
			json.NewEncoder(writer).Encode(s.buildMessage()) != nil || controller.Flush() != nil {
			return
		}
		select {
		case <-changed:
		case <-time.After(heartbeatInterval):
		case <-ctx.Done():
		}
		if wait.Sleep(ctx, minMessageInterval) != nil {
			return
		}
	}
}

func (s *stream) subscribe(ctx context.Context, changed wait.Signal) (err error) {
	watches := &s.handler.watches
	for name, query := range s.queries {
		if s.watches[name], err = watches.subscribe(ctx, string(api.Encode(query)), watchQuery(s.handler.Reader, query), changed); err != nil {
			return err
		}
	}
	if s.kind == "live" {
		if err := s.subscribeToWorkers(ctx, changed); err != nil {
			return err
		}
	}
	// No query has an empty encoding.
	s.watches[sourceClaims], err = watches.subscribe(ctx, "", pollClaims(s.handler.GetClaims), changed)
	return err
}

func (s *stream) buildMessage() map[string]any {
	current, clusterAge := readings{}, time.Duration(0)
	for name, w := range s.watches {
		latest, verifiedAt := s.handler.watches.getLatest(w)
		if current[name] = latest; name == sourceCluster {
			clusterAge = time.Since(verifiedAt)
		}
	}
	message := map[string]any{"connection": describeConnection(current, clusterAge)}
	for name, section := range s.buildSections(current) {
		// The sections hold only types that encode.
		if encoded, _ := json.Marshal(section); !bytes.Equal(encoded, s.sentSections[name]) {
			message[name], s.sentSections[name] = json.RawMessage(encoded), encoded
		}
	}
	return message
}

// connection says whether the sections are current, and if not, why.
type connection struct {
	// State is connecting, verified, key_refused, no_quorum or read_failed.
	State  string `json:"state"`
	Detail string `json:"detail"`
}

// describeConnection takes clusterAge, the time since the totals were last verified.
func describeConnection(current readings, clusterAge time.Duration) connection {
	switch err := current[sourceCluster].err; {
	case errors.Is(err, client.ErrUnknownKey), client.GetResultCode(err) == api.ResultCode_RESULT_CODE_PERMISSION_DENIED:
		return connection{"key_refused", summarizeError(err)}
	case errors.Is(err, client.ErrRefused):
		return connection{"no_quorum", summarizeError(err)}
	case err != nil:
		return connection{"read_failed", err.Error()}
	case clusterAge > staleAge:
		return connection{State: "no_quorum"}
	case current[sourceCluster].result == nil:
		return connection{State: "connecting"}
	}
	for name := range sourceStats {
		// The section of a rejected query shows the rejection.
		if err := current[name].err; err != nil && client.GetResultCode(err) == api.ResultCode_RESULT_CODE_UNSPECIFIED {
			return connection{"read_failed", summarizeError(err)}
		}
	}
	if current[sourceServices].result == nil || current[sourceWorkers].result == nil {
		return connection{State: "connecting"}
	}
	return connection{State: "verified"}
}

// summarizeError keeps one manager's problem as an example. The managers' cards show the others.
func summarizeError(err error) string {
	if quorumErr, found := errors.AsType[*client.QuorumError](err); found && len(quorumErr.Problems) > 0 {
		return quorumErr.Summary + "; " + quorumErr.Problems[0]
	}
	return err.Error()
}

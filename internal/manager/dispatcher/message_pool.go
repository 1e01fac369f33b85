package dispatcher

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A fleet of 100,000 workers sends 50,000 heartbeats a second. Their messages are reused, because they would be an eighth of
// a manager's garbage.

// tagHeartbeat is the first byte of an encoded workerpb.WorkerRequest that starts with a heartbeat.
const tagHeartbeat = 1<<3 | byte(protowire.BytesType)

// pooledRequest is a request with room for its heartbeat. No pointer to either may outlive release. The other messages
// that they refer to are not reused.
type pooledRequest struct {
	message   workerpb.WorkerRequest
	heartbeat workerpb.Heartbeat
}

var requestPool = sync.Pool{New: func() any { return new(pooledRequest) }}

// decodePooledRequest returns what it could decode, also with an error.
func decodePooledRequest(encoded []byte) (*pooledRequest, error) {
	request := requestPool.Get().(*pooledRequest)
	if len(encoded) > 0 && encoded[0] == tagHeartbeat {
		request.message.Heartbeat = &request.heartbeat
	}
	return request, api.DecodeBounded(encoded, &request.message)
}

func (r *pooledRequest) release() {
	*r = pooledRequest{}
	requestPool.Put(r)
}

// pooledReply is a response with room for the reply to a heartbeat.
type pooledReply struct {
	message workerpb.WorkerResponse
	reply   workerpb.HeartbeatReply
}

var replyPool = sync.Pool{New: func() any { return new(pooledReply) }}

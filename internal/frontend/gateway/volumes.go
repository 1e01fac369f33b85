package gateway

import (
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// The name of a volume may contain slashes, so it is a parameter or a member of the body, and no part of the path.

func (g *gateway) listVolumeReadRoutes(service, stack, limit parameter) []route {
	query := &api.Query{}
	volume := parameter{getField(query, "volume"), "Only this volume."}
	instances := g.newQueryRoute(api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, "volume_instances", "listVolumeInstances",
		"The instances of the volumes, with their copies, workers and tasks", volume, limit,
		parameter{getField(query, "worker"), "Only the instances that have a copy on this worker."},
		parameter{getField(query, "only_lost"), "Only the lost instances."})
	instances.path = "/v1/volume-instances"
	return []route{
		g.newQueryRoute(api.QueryKind_QUERY_KIND_VOLUMES, "volumes", "listVolumes", "The volumes, with their services and workers", volume, service, stack, limit),
		instances,
	}
}

// listVolumeCommandRoutes omits the operations that delete data or need an administrator, as the other routes do.
func (g *gateway) listVolumeCommandRoutes() []route {
	return []route{{
		method: http.MethodPost, path: "/v1/volumes/move", operationID: "moveVolume",
		summary:          "Move an instance to a worker with or without its data, or cancel its move",
		describeBody:     func(schemas apijson.Schemas) apijson.Object { return describeMessage(schemas, &api.MoveVolume{}) },
		describeResponse: describeOutcomeSchema, handle: g.newCommandHandler(parseMove),
	}}
}

func describeMessage(schemas apijson.Schemas, message proto.Message) apijson.Object {
	return schemas.DescribeMessage(message.ProtoReflect().Descriptor())
}

func parseMove(_ *http.Request, body []byte) (*api.Operation, error) {
	move := &api.MoveVolume{}
	if err := apijson.Decode(body, move); err != nil {
		return nil, newBadRequest("%w", err)
	}
	return &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}}, nil
}

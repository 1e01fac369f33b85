package state

import (
	"fmt"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// canaryService is the one service whose updates always have a canary.
const canaryService = "web-canary"

func (h *reloadHistory) listOperationFamilies() []func() *api.Operation {
	return []func() *api.Operation{
		h.drawFleetOperation, h.drawFleetOperation, h.drawMountingDeploy, h.drawVolumeCommand, h.drawDenseDeploy, h.drawTaskCommand,
		h.drawRolloutCommand, h.drawRemovalCommand, h.drawAccessCommand, h.drawProposalCommand, h.drawReplacementCommand, h.drawClusterCommand,
		func() *api.Operation { return h.drawJobOperation(h.drawExistingService()) },
	}
}

// drawCommands returns the commands of a block. Some have several operations, or fields with boundary values.
func (h *reloadHistory) drawCommands() (commands [][]byte) {
	worker := h.drawWorkerName()
	if _, exists := h.state.Fleet().FindWorkerByName(worker); !exists && h.drawOneIn(2) {
		commands = append(commands, h.encodeInNewSession("root", h.buildAddNewWorker(worker)))
	}
	if h.drawOneIn(30) {
		commands = append(commands, h.encodeInNewSession("token", h.drawJoin("token")))
	}
	if proposalID, _, found := h.state.proposals.Min(); found && h.drawOneIn(4) {
		commands = append(commands, h.encodeInNewSession("bob", drawElement(h.random, buildApprove, buildApprove, buildWithdraw)([]byte(proposalID))))
	}
	if h.state.getStore().Catalog.GetRestoreID() != 0 && h.drawOneIn(6) {
		commands = append(commands, h.encodeInNewSession("root", h.drawVolumeOperation("")))
	}
	if canary := h.state.getStore().LookUpService(canaryService); canary != nil && canary.Rollout.IsActive() && h.drawOneIn(4) {
		commands = append(commands, h.encodeInNewSession("root", drawElement(h.random, h.drawRolloutCommand(), h.describeUpdate(canaryService).MakePromotion())))
	}
	if h.isStable && h.drawOneIn(3) {
		commands = append(commands, h.encodeInNewSession("root", h.drawVolumeCommand()))
	}
	if h.state.getStore().Pause != nil && h.drawOneIn(3) {
		commands = append(commands, h.encodeInNewSession("root", &api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}}))
	}
	// Periods with few commands let rollouts and moves finish.
	for _, keyName := range []string{"root", "root", "root", "alice"}[:h.random.IntN(5)*(int(h.state.Height()/25%3)+1)/3] {
		var operations []*api.Operation
		for len(operations) == 0 || h.drawOneIn(10) {
			operation := drawElement(h.random, h.operationFamilies...)().CloneVT()
			if task := operation.GetDeployService().GetSpec().GetTask(); task.GetImage() == "nginx" {
				task.Image = pinnedImage
			}
			if h.drawOneIn(12) {
				mutateMessage(operation.ProtoReflect(), h.random)
			}
			operations = append(operations, operation)
		}
		if h.drawOneIn(25) {
			operations = append(operations, &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}})
		}
		commands = append(commands, h.encodeInNewSession(keyName, operations...))
	}
	return commands
}

// encodeInNewSession keeps the commands of a block from having the same sequence number.
func (h *reloadHistory) encodeInNewSession(keyName string, operations ...*api.Operation) []byte {
	if !h.drawOneIn(8) {
		delete(h.sessions, keyName)
	}
	return h.encodeCommand(keyName, operations...)
}

// drawOrZero returns the zero value if there is no element.
func drawOrZero[T any](h *reloadHistory, elements []T) (drawn T) {
	if len(elements) == 0 {
		return drawn
	}
	return drawElement(h.random, elements...)
}

func (h *reloadHistory) drawExistingService() string {
	var names []string
	for _, service := range h.state.getStore().Services.Ascend(0) {
		names = append(names, service.GetName())
	}
	return drawOrZero(h, names)
}

func (h *reloadHistory) drawWorkerName() string { return h.drawName("w", h.workerCount) }

func (h *reloadHistory) drawMount() *api.Mount {
	mount := &api.Mount{Source: drawElement(h.random, "web-data", "web-logs", "web-cache", "web-{{.Task.Slot}}", "{{.Service.Name}}"), ReadOnly: h.drawOneIn(4)}
	switch h.random.IntN(20) {
	case 0:
		mount.Source, mount.Volume = drawElement(h.random, `{{""}}`, "web-{{.Node.Hostname}}", "web-{{.Task.ID}}", ""), drawElement(h.random, "", "web-named")
	case 1, 2, 3:
		mount.Volume = drawElement(h.random, "{{/**/}}", `{{""}}`, "web-named", "web-data", "web-named-{{.Task.Slot}}")
	case 4, 5:
		mount.Instance, mount.SharingAll = 1+h.random.Uint32N(3), h.drawOneIn(2)
	case 6, 7:
		mount.InstanceMode = api.InstanceMode(1 + h.random.IntN(2))
	case 8, 9:
		mount.Scope = api.MountScope(h.random.IntN(4))
	case 10:
		mount.Source, mount.VolumeDriver = "web-archive", "nfs"
	case 11:
		mount.External = true
	case 12:
		mount.Type, mount.Source = api.MountType_MOUNT_TYPE_BIND, "/srv/data"
	}
	return mount
}

func (h *reloadHistory) drawMountingDeploy() *api.Operation {
	name := h.drawName("web-db", 4)
	if h.drawOneIn(10) {
		return buildUpdateGrant(name, drawElement(h.random, "volume-driver:nfs", "bind:/srv/data", "external-volume:web-data"), "")
	}
	mounts := lo.Times(1+h.random.IntN(3), func(int) *api.Mount { return h.drawMount() })
	if h.drawOneIn(2) {
		// Most mounts of common sources conflict with those of another service.
		for index, mount := range mounts {
			mount.Source = fmt.Sprint(name, "-", index)
		}
	}
	deploy := buildMountingDeploy(name, drawElement(h.random, 1, 1, 2, 3, h.random.Uint32N(20)), mounts...)
	spec := deploy.GetDeployService().Spec
	spec.Stack, spec.Update, spec.Task.ForceUpdate = drawElement(h.random, "", "web", "web"), h.drawUpdatePolicy(3), h.random.Uint64N(2)
	if spec.Global = name == "web-db0" && h.seed%2 == 0; spec.Global {
		spec.Replicas = nil
	}
	return deploy
}

func (h *reloadHistory) drawVolumeCommand() *api.Operation {
	catalog := &h.state.getStore().Catalog
	var keys []uint64
	for instance := catalog.SeekInstance(0); instance != nil; instance = catalog.SeekInstance(instance.Key + 1) {
		if store.GetInstanceNumber(instance.Key) != 0 && instance.CopyId != 0 {
			keys = append(keys, instance.Key)
		}
	}
	if len(keys) == 0 {
		return h.drawMountingDeploy()
	}
	if h.drawOneIn(4) {
		return h.drawVolumeOperation(h.drawWorkerName())
	}
	key := drawElement(h.random, keys...)
	move := &api.MoveVolume{Volume: catalog.GetVolume(store.GetVolumeID(key)).GetName(), Instance: store.GetInstanceNumber(key)}
	if move.Cancel = h.drawOneIn(8); !move.Cancel {
		move.Worker = h.drawWorkerName()
	}
	if h.drawOneIn(10) {
		move = &api.MoveVolume{FromWorker: h.drawWorkerName()}
	}
	return &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}}
}

// drawDenseDeploy returns a service that fills workers under small limits.
func (h *reloadHistory) drawDenseDeploy() *api.Operation {
	name := h.drawName("web-dense", 2)
	if !h.state.grants.Has(name) && h.drawOneIn(2) {
		return buildUpdateGrant(name, "host-network", "")
	}
	deploy := buildContainerDeploy(name, h.random.Uint32N(uint32(20*h.workerCount)), &api.ContainerSpec{})
	spec := deploy.GetDeployService().Spec
	spec.Update, spec.Task.ForceUpdate = h.drawUpdatePolicy(3), h.random.Uint64N(2)
	spec.Task.Networks = []*api.NetworkAttachment{{Name: "back"}}[:h.random.IntN(2)]
	if h.drawOneIn(2) {
		spec.Placement = &api.Placement{Constraints: []string{"node.hostname==" + h.drawWorkerName()}}
	}
	if h.drawOneIn(2) {
		// Such a task needs no address, so only MaxWorkerTasks limits its worker.
		spec.Task.Container.HostNetwork, spec.Task.Networks = true, nil
	}
	h.addWorkloadControls(spec)
	spec.Task.Gpus = 0
	return deploy
}

func (h *reloadHistory) drawTaskCommand() *api.Operation {
	fleet := h.state.getStore()
	var tasks []*store.Task
	for _, w := range fleet.Workers.Ascend(0) {
		tasks = append(tasks, w.Tasks.Collect()...)
	}
	task := drawOrZero(h, tasks)
	if task == nil || fleet.FindService(task.Template.ServiceID) == nil {
		return h.drawDenseDeploy()
	}
	service := fleet.FindService(task.Template.ServiceID).GetName()
	if h.state.IsBelowLevel5() {
		return &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: service, Slot: 1}}}
	}
	move := &api.MoveTask{Service: service, Slot: 1 + h.random.Uint32N(2), Worker: drawElement(h.random, "", h.drawWorkerName())}
	return drawElement(h.random, buildRestartTask(service, task.ID), buildRestartTask(service, task.ID), buildExec(fmt.Sprint(task.ID)),
		buildGrantLogAccess(service, derivePublicKey("reader")), &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: move}})
}

func (h *reloadHistory) describeUpdate(name string) *api.ServiceInfo {
	current := h.state.getServiceRevision(name)
	return &api.ServiceInfo{Spec: &api.ServiceSpec{Name: name}, Id: current.Id, Revision: current.Revision}
}

func (h *reloadHistory) drawRolloutCommand() *api.Operation {
	name := drawElement(h.random, canaryService, canaryService, h.drawExistingService())
	if canary := h.state.getStore().LookUpService(canaryService); canary == nil || h.drawOneIn(lo.Ternary(canary.Rollout.IsActive(), 20, 3)) {
		deploy := buildContainerDeploy(canaryService, 3, &api.ContainerSpec{})
		spec := deploy.GetDeployService().Spec
		spec.Update, spec.Task.ForceUpdate = &api.UpdatePolicy{Canaries: 1, MonitorMs: new(uint32(0))}, h.random.Uint64N(100)
		return deploy
	}
	update := h.describeUpdate(name)
	return drawElement(h.random, update.MakePromotion(), drawElement(h.random, update.MakePromotion(), update.MakeAbort()), h.drawWorkloadControl(name, h.drawWorkerName()),
		&api.Operation{Kind: &api.Operation_PauseService{PauseService: &api.PauseService{Name: name}}},
		&api.Operation{Kind: &api.Operation_ResumeService{ResumeService: &api.ResumeService{Name: name}}},
		buildRollbackTo(name, 0), buildScale(name, h.random.Uint32N(8)),
		&api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: name}}})
}

func (h *reloadHistory) drawRemovalCommand() *api.Operation {
	secretName, kind := h.drawName("key", 3), drawElement(h.random, removedServices, removedSecrets)
	if removed := drawOrZero(h, h.queryAs("root", &api.Query{Kind: kind}).Tombstones); removed != nil && !h.drawOneIn(3) {
		purge := lo.Ternary(kind == removedServices, api.MakeServicePurge, api.MakeSecretPurge)
		restore := removed.MakeRestore()
		if deploy := restore.GetDeployService(); deploy != nil && !h.state.IsBelowLevel6() {
			deploy.AcceptsLosses = h.drawOneIn(2)
		}
		return drawElement(h.random, restore, restore, purge(removed.Name))
	}
	return drawElement(h.random, buildRemoveService(h.drawExistingService()), buildRemoveSecret(secretName), buildReleaseSecret(secretName),
		h.buildStackSecret(secretName, fmt.Sprint(h.random.Uint32()), "web"), buildDeploy(h.drawServiceName(6), 2, secretName))
}

func (h *reloadHistory) drawAccessCommand() *api.Operation {
	return drawElement(h.random,
		buildAddOperator("alice", api.Role_ROLE_DEPLOYER, "web"), buildAddOperator("alice", api.Role_ROLE_DEPLOYER, "web"), buildRemoveOperator("alice"),
		buildSuspend("alice"), buildUpdateOperator(&api.UpdateOperator{Name: "alice", Resume: true}),
		buildUpdateOperator(&api.UpdateOperator{Name: "alice", ExpiresAtMs: new(h.clockMs + 30_000)}),
		h.drawLevel4Operation(), h.drawLevel4Operation(), h.drawLevel4Operation(), buildCancelCommand(derivePublicKey(fmt.Sprint(h.random.Uint32()))),
		buildShare("public", "web", "web.test"), buildUnshare("web"))
}

func (h *reloadHistory) drawProposalCommand() *api.Operation {
	proposalID, _, _ := h.state.proposals.Min()
	return drawElement(h.random, buildAddOperator("bob", api.Role_ROLE_ADMIN, ""), buildSetThreshold(1+h.random.Uint32N(2)), buildWithdraw([]byte(proposalID)),
		buildWithdraw([]byte(proposalID)), buildSetThreshold(2), buildPropose(buildSetThreshold(1)), buildPropose(buildAddOperator(h.drawName("reader", 9), api.Role_ROLE_SCALER, "")))
}

func (h *reloadHistory) drawReplacementCommand() *api.Operation {
	replacement, epoch := h.state.Replacement(), h.state.Managers().Epoch
	switch {
	case replacement == nil:
		return buildBegin(h.random.Uint32N(4), deriveManager(fmt.Sprint("successor", h.sequence), epoch+1))
	case h.drawOneIn(6):
		return buildCancel()
	case replacement.StagedManagers == nil:
		return h.buildProvenStage()
	}
	return drawElement(h.random, append(h.buildReshares(replacement.StagedManagers), h.buildComplete())...)
}

// buildAddNewWorker gives the worker a key that has not been revoked.
func (h *reloadHistory) buildAddNewWorker(name string) *api.Operation {
	added := buildAddContainerWorker(name)
	added.GetAddWorker().Spec.Key = derivePublicKey(fmt.Sprint(name, h.sequence))
	return added
}

func (h *reloadHistory) drawClusterCommand() *api.Operation {
	worker := h.drawWorkerName()
	availability := &api.UpdateWorker{Name: worker, Availability: new(drawElement[api.Availability](h.random, 0, 0, 1, 2))}
	return drawElement(h.random, buildRemoveWorker(worker), &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: availability}},
		buildSetRoundTrips(lo.Times(6, func(int) uint32 { return 1 + h.random.Uint32N(100_000) })...),
		&api.Operation{Kind: &api.Operation_UpdateNetwork{UpdateNetwork: &api.UpdateNetwork{Tunnel: api.TunnelKind(h.random.IntN(3))}}},
		&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}})
}

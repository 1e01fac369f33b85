package worker

import (
	"fmt"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func createKey(name string) *certificate.PrivateKey {
	return certificate.NewKeyFromSeed(certificate.HashTagged("test key", []byte(name)))
}

var (
	workerKey      = createKey("worker")
	otherWorkerKey = createKey("other worker")
)

// testSpec is the spec of tasks for which a test names none.
var testSpec = api.Encode(&api.TaskSpec{Image: "nginx"})

// authority holds the private keys of a cluster's current manager set, and signs with them.
type authority struct {
	name  string
	trust *certificate.Trust
	// taskAddresses holds the address of a task by its ID.
	taskAddresses map[uint64]uint32
}

func getManagerKey(cluster string, epoch uint64, index int) *certificate.PrivateKey {
	return createKey(fmt.Sprint(cluster, "/", epoch, "/", index))
}

func getSealingKeyBytes(index int) []byte {
	seed := certificate.HashTagged("test sealing key", []byte{byte(index)})
	return seed[:]
}

// createManagerSet gives every epoch new keys. Replacement number n moves manager n-1 to a new address.
func createManagerSet(cluster string, epoch uint64) *api.ManagerSet {
	set := &api.ManagerSet{Epoch: epoch}
	for index := range certificate.ManagerCount {
		name := fmt.Sprint(cluster, "-manager", index)
		if uint64(index)+1 < epoch {
			name += "-new"
		}
		key := getManagerKey(cluster, epoch, index).Public()
		sealingKey := lo.Must(secret.ParseSealingKey(getSealingKeyBytes(index))).PublicKey().Bytes()
		set.Managers = append(set.Managers, &api.Manager{Name: name, Address: name + ":1", SigningKey: key[:], SealingKey: sealingKey})
	}
	return set
}

func newAuthority(name string) authority {
	genesis := &api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: createManagerSet(name, 1)}
	return authority{name: name, trust: lo.Must(certificate.NewTrust(api.Encode(genesis)))}
}

func (a authority) createCheckpoint(height uint64) certificate.Checkpoint {
	return certificate.Checkpoint{ClusterID: a.trust.ClusterID(), Epoch: a.trust.Current().Epoch(), View: height, Height: height}
}

func (a authority) sign(domain certificate.Domain, signer int, message []byte) *api.Signature {
	managers := a.trust.Current()
	signature := getManagerKey(a.name, managers.Epoch(), signer).Sign(managers.Scope(domain), message)
	return &api.Signature{Signer: uint32(signer), Signature: signature}
}

func (a authority) certify(checkpoint certificate.Checkpoint) *api.CommitCertificate {
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode()}
	for signer := range certificate.Quorum {
		commit.Signatures = append(commit.Signatures, a.sign(certificate.DomainBlockVote, signer, commit.Checkpoint))
	}
	return commit
}

// reconfigure returns the authority of the next epoch.
func (a authority) reconfigure(height uint64) authority {
	checkpoint := a.createCheckpoint(height)
	next := createManagerSet(a.name, checkpoint.Epoch+1)
	checkpoint.NextManagersHash = certificate.HashManagerSet(next)
	return authority{name: a.name, trust: lo.Must(a.trust.Extend(&api.Reconfiguration{Certificate: a.certify(checkpoint), NextManagers: next}))}
}

// testTask is an assigned task with its encoded spec.
type testTask struct {
	id   uint64
	slot uint32
	spec []byte
	// offlineRestart is that of the task's entry in the assignment.
	offlineRestart *api.RestartPolicy
}

// getGPUMask gives the task the lowest GPUs. It is 0 for a malformed spec.
func (task testTask) getGPUMask() uint64 {
	spec := &api.TaskSpec{}
	if spec.UnmarshalVT(task.spec) != nil {
		return 0
	}
	return 1<<spec.Gpus - 1
}

func createTasks(ids ...uint64) []testTask {
	var tasks []testTask
	for _, id := range ids {
		tasks = append(tasks, testTask{id: id, slot: uint32(id), spec: testSpec})
	}
	return tasks
}

// createAssignmentUpdates returns the assignment updates, with all their specs, of the two workers of a cluster that
// gives both the same tasks.
func (a authority) createAssignmentUpdates(checkpoint certificate.Checkpoint, counter uint64, tasks []testTask) (own, other *workerpb.AssignmentUpdate) {
	assignment := &workerpb.Assignment{ChangeCounter: counter}
	var specs, leaves [][]byte
	for _, task := range tasks {
		hash := certificate.HashTaskSpec(task.spec)
		assignment.Tasks = append(assignment.Tasks, &workerpb.AssignedTask{
			Id: task.id, Service: "web", Slot: task.slot, SpecHash: hash[:], OfflineRestart: task.offlineRestart, GpuMask: task.getGPUMask(),
			Address: a.taskAddresses[task.id],
		})
		if !slices.ContainsFunc(specs, func(spec []byte) bool { return slices.Equal(spec, task.spec) }) {
			specs = append(specs, task.spec)
		}
	}
	for _, key := range []certificate.PublicKey{workerKey.Public(), otherWorkerKey.Public()} {
		assignment.WorkerKey = key[:]
		leaves = append(leaves, api.Encode(assignment))
	}
	tree := certificate.NewMerkleTree(leaves)
	checkpoint.AssignmentsRoot = tree.Root()
	commit := a.certify(checkpoint)
	return &workerpb.AssignmentUpdate{Assignment: leaves[0], Path: tree.Prove(0), Certificate: commit, Specs: specs},
		&workerpb.AssignmentUpdate{Assignment: leaves[1], Path: tree.Prove(1), Certificate: commit, Specs: specs}
}

// createAssignmentUpdate returns a valid assignment update whose change counter is its height.
func (a authority) createAssignmentUpdate(height uint64, taskIDs ...uint64) *workerpb.AssignmentUpdate {
	own, _ := a.createAssignmentUpdates(a.createCheckpoint(height), height, createTasks(taskIDs...))
	return own
}

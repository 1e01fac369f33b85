package fleet

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
)

// template is an immutable task spec of one service, shared by the tasks that run it.
type template struct {
	serviceID   uint64
	serviceName string
	hash        certificate.Hash
	// runHash is hash without the version of the registry credentials, which only a pull uses.
	runHash certificate.Hash
	global  bool
	demand  resources
	ports   []spec.Term
	spec    *api.TaskSpec
	encoded []byte
}

// resources is what a task reserves on a worker.
type resources struct{ cpuMillis, memoryMiB, specKiB uint32 }

func (r resources) covers(demand resources) bool {
	return r.cpuMillis >= demand.cpuMillis && r.memoryMiB >= demand.memoryMiB && r.specKiB >= demand.specKiB
}

// subtract takes count times demand from r. A negative count gives it back.
func (r *resources) subtract(demand resources, count int) {
	r.cpuMillis -= uint32(count) * demand.cpuMillis
	r.memoryMiB -= uint32(count) * demand.memoryMiB
	r.specKiB -= uint32(count) * demand.specKiB
}

func newTemplate(serviceID uint64, serviceName string, global bool, taskSpec *api.TaskSpec) *template {
	encoded := api.Encode(taskSpec)
	t := &template{
		serviceID: serviceID, serviceName: serviceName, hash: certificate.HashTaskSpec(encoded), global: global,
		demand: resources{taskSpec.GetCpuMillis(), taskSpec.GetMemoryMib(), uint32(len(encoded)/1024 + 1)},
		ports:  spec.ListPortTerms(taskSpec), spec: taskSpec, encoded: encoded,
	}
	t.runHash = t.hash
	if comparedSpec := spec.ClearCredentialsVersion(taskSpec); comparedSpec != taskSpec {
		t.runHash = certificate.HashTaskSpec(api.Encode(comparedSpec))
	}
	return t
}

// runsLike reports whether a running task of t needs no replacement to be one of other.
func (t *template) runsLike(other *template) bool { return t.runHash == other.runHash }

// templateUse counts a service's assigned tasks of one template.
type templateUse struct {
	template          *template
	assigned, running int
}

// storedSpec is an encoded task spec with the number of services that have assigned tasks of it.
type storedSpec struct {
	encoded      []byte
	serviceCount int
}

// countTemplateUse adds to the counts of a template, and keeps its spec and secrets while it has assigned tasks.
func (f *Fleet) countTemplateUse(s *service, used *template, assigned, running int) {
	position := s.findTemplateUse(used)
	if position < 0 {
		position, s.uses = len(s.uses), append(s.uses, templateUse{template: used})
		f.retainTemplate(used, 1)
	}
	use := &s.uses[position]
	use.running += running
	if use.assigned += assigned; use.assigned == 0 {
		s.uses = slices.Delete(s.uses, position, position+1)
		f.retainTemplate(used, -1)
	}
}

func (s *service) findTemplateUse(used *template) int {
	return slices.IndexFunc(s.uses, func(use templateUse) bool { return use.template.hash == used.hash })
}

func (f *Fleet) retainTemplate(used *template, delta int) {
	key := string(used.hash[:])
	stored, _ := f.taskSpecs.Get(key)
	if count := stored.serviceCount + delta; count == 0 {
		f.taskSpecs.Delete(key)
	} else {
		f.taskSpecs.Set(key, storedSpec{encoded: used.encoded, serviceCount: count})
	}
	f.totals.specBytes += delta * len(used.encoded)
	f.retainSecrets(used.serviceID, used.spec, delta)
}

// retainSecrets counts the references of a service to the secret versions in taskSpec, which may be nil.
func (f *Fleet) retainSecrets(serviceID uint64, taskSpec *api.TaskSpec, delta int) {
	for _, secret := range taskSpec.GetSecrets() {
		key := string(binary.BigEndian.AppendUint64([]byte(makeSecretKey(secret.GetName(), secret.GetVersion())), serviceID))
		if count, _ := f.secretUses.Get(key); count+delta == 0 {
			f.secretUses.Delete(key)
		} else {
			f.secretUses.Set(key, count+delta)
		}
	}
}

// makeSecretKey returns the prefix of the keys of secretUses for one version. The service ID follows it.
func makeSecretKey(name string, version uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(name+"\x00"), version))
}

// listSecretConsumers iterates over the services that refer to any version of a secret, once for each version.
func (f *Fleet) listSecretConsumers(name string) func(yield func(*service) bool) {
	return func(yield func(*service) bool) {
		prefix := name + "\x00"
		for key := range f.secretUses.Ascend(prefix) {
			if !strings.HasPrefix(key, prefix) {
				return
			}
			if s := f.findService(binary.BigEndian.Uint64([]byte(key[len(key)-8:]))); !s.removed && !yield(s) {
				return
			}
		}
	}
}

// GetTaskSpec returns the encoded api.TaskSpec with hash if an assigned task has it, or nil.
func (f *Fleet) GetTaskSpec(hash []byte) (encoded []byte) {
	stored, _ := f.taskSpecs.Get(string(hash))
	return stored.encoded
}

// WorkerUsesSecret reports whether a task in the worker's assignment refers to this version of the secret.
func (f *Fleet) WorkerUsesSecret(index uint32, name string, version uint64) bool {
	w := f.workers.Get(index)
	return w != nil && slices.ContainsFunc(w.tasks, func(t *task) bool {
		return !t.isStopping() && slices.ContainsFunc(t.template.spec.GetSecrets(), func(secret *api.SecretReference) bool {
			return secret.GetName() == name && secret.GetVersion() == version
		})
	})
}

// ListSecretsOfNewTasks returns the secret references of the worker's assigned tasks with an ID above lastTaskID.
// They may repeat, and must not be modified.
func (f *Fleet) ListSecretsOfNewTasks(index uint32, lastTaskID uint64) (references []*api.SecretReference) {
	if w := f.workers.Get(index); w != nil {
		for _, t := range w.tasks {
			if t.id > lastTaskID && !t.isStopping() {
				references = append(references, t.template.spec.GetSecrets()...)
			}
		}
	}
	return references
}

// IsSecretVersionUsed reports whether a current spec, the target of an automatic rollback or an assigned task
// refers to this version of the secret.
func (f *Fleet) IsSecretVersionUsed(name string, version uint64) bool {
	prefix := makeSecretKey(name, version)
	key, _, _ := f.secretUses.Seek(prefix)
	return strings.HasPrefix(key, prefix)
}

// FindSecretConsumer returns a service that uses any version of the secret and has not been removed.
func (f *Fleet) FindSecretConsumer(name string) (service string, found bool) {
	for s := range f.listSecretConsumers(name) {
		return s.getName(), true
	}
	return "", false
}

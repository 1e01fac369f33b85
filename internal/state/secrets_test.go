package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/stretchr/testify/require"
)

func (c *cluster) listSecretVersions(name string) (versions []uint64) {
	stored, _ := c.state.secrets.Get(name)
	for _, version := range stored.GetVersions() {
		versions = append(versions, version.Version)
	}
	return versions
}

// listSecretReferences returns the secret references of all tasks of a worker.
func (c *cluster) listSecretReferences(workerIndex uint32) (references []*api.SecretReference) {
	assignment, _, _ := c.state.Fleet().GetAssignment(workerIndex)
	for _, task := range assignment.Tasks {
		spec := &api.TaskSpec{}
		encoded := c.state.Fleet().ListTaskSpecs(workerIndex, []certificate.Hash{certificate.Hash(task.SpecHash)})[0]
		if err := spec.UnmarshalVT(encoded); err != nil {
			c.t.Fatal(err)
		}
		references = append(references, spec.Secrets...)
	}
	return references
}

func TestNewSecretVersionRollsItsConsumers(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("key", "one"), buildDeploy("web", 3, "key"))
	c.settleTasks()
	put := c.buildPutSecret("key", "two")
	c.applyOperations(put)
	if _, _, err := c.state.GetSecretForWorker(0, "key", 1, 0); err != nil {
		t.Fatalf("the tasks that have not been replaced yet cannot read their version: %v", err)
	}
	c.settleTasks()
	references := c.listSecretReferences(0)
	require.Equal(t, 3, len(references), "reference count")
	for _, reference := range references {
		require.Equal(t, uint64(2), reference.Version, "version")
		require.Equal(t, secret.Digest(put.GetPutSecret().Payload), certificate.Hash(reference.Digest), "digest")
	}
	if _, _, err := c.state.GetSecretForWorker(0, "key", 1, 0); err == nil {
		t.Fatal("the worker can read a version that none of its tasks uses")
	}

	c.expectResult("root", codeConflict, `in use by service "web"`, buildRemoveSecret("key"))
	c.applyOperations(buildRemoveService("web"))
	c.settleTasks()
	c.advanceTime(500)
	require.Equal(t, "[2]", fmt.Sprint(c.listSecretVersions("key")), "versions without consumers")
	c.applyOperations(buildRemoveSecret("key"))
	require.Zero(t, c.state.header.SecretBytes, "stored bytes")
	require.Zero(t, c.state.payloads.Len(), "stored payloads")
}

func TestSecretGoesOnlyToWorkersThatRunItsConsumer(t *testing.T) {
	c := newCluster(t)
	put := c.buildPutSecret("key", "one")
	c.applyOperations(buildAddWorker("w0"), put, c.buildPutSecret("other", "two"), buildDeploy("web", 1, "key"))
	c.applyOperations(buildAddWorker("w1"))
	payload, share, err := c.state.GetSecretForWorker(0, "key", 1, 2)
	if err != nil || !payload.EqualVT(put.GetPutSecret().Payload) || !bytes.Equal(share, put.GetPutSecret().Shares.SealedShares[2]) {
		t.Fatalf("payload %v, share %x, error %v", payload, share, err)
	}
	expectRefusal := func(workerIndex uint32, name string, version uint64, managerIndex int) {
		t.Helper()
		if _, _, err := c.state.GetSecretForWorker(workerIndex, name, version, managerIndex); err == nil {
			t.Errorf("worker %d reads version %d of %q from manager %d", workerIndex, version, name, managerIndex)
		}
	}
	expectRefusal(1, "key", 1, 0)
	expectRefusal(9, "key", 1, 0)
	expectRefusal(0, "other", 1, 0)
	expectRefusal(0, "key", 2, 0)
	expectRefusal(0, "key", 1, -1)
	c.applyOperations(buildScale("web", 0))
	expectRefusal(0, "key", 1, 0)
}

func TestMalformedSecretWritesAreRejected(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(c.buildPutSecret("key", strings.Repeat("x", api.MaxSecretBytes)))
	for _, test := range []struct {
		code        api.ResultCode
		messagePart string
		mutate      func(*api.PutSecret)
	}{
		{codeConflict, "already exists", func(put *api.PutSecret) { put.Mode = api.WriteMode_WRITE_MODE_CREATE }},
		{codeNotFound, "does not exist", func(put *api.PutSecret) { put.Name, put.Mode = "new", api.WriteMode_WRITE_MODE_UPDATE }},
		{codeInvalid, "secret", func(put *api.PutSecret) { put.Name = "../key" }},
		{codeInvalid, "format version", func(put *api.PutSecret) { put.Payload = nil }},
		{codeInvalid, "ciphertext has", func(put *api.PutSecret) { put.Payload.Ciphertext = make([]byte, secret.MaxCiphertextBytes+1) }},
		{codeInvalid, "recovery_sealed_key", func(put *api.PutSecret) { put.Payload.RecoverySealedKey = nil }},
		{codeInvalid, "3 sealed shares", func(put *api.PutSecret) { put.Shares.SealedShares = put.Shares.SealedShares[1:] }},
		{codeWrongEpoch, "of epoch 2", func(put *api.PutSecret) { put.Shares.Epoch++ }},
		{codeWrongEpoch, "manager set", func(put *api.PutSecret) { put.Shares.ManagerSetHash[0]++ }},
	} {
		operation := c.buildPutSecret("key", "two")
		test.mutate(operation.GetPutSecret())
		c.expectResult("root", test.code, test.messagePart, operation)
	}
	c.expectResult("root", codeNotFound, "absent", buildDeploy("web", 1, "absent"))
	require.Equal(t, "[1]", fmt.Sprint(c.listSecretVersions("key")), "versions")
}

func TestSecretBytesAreLimited(t *testing.T) {
	c := newCluster(t)
	// All writes share one ciphertext, so the test does not allocate the quota.
	put := c.buildPutSecret("", strings.Repeat("x", api.MaxSecretBytes)).GetPutSecret()
	c.state = c.state.fork()
	for index := range MaxTotalSecretBytes / secret.MaxCiphertextBytes {
		put.Name = fmt.Sprint("secret-", index)
		if err := c.state.getSecrets().putSecret(&request{command: &Command{}}, put); err != nil {
			t.Fatal(err)
		}
	}
	c.expectResult("root", codeQuota, "limit", c.buildPutSecret("extra", strings.Repeat("x", api.MaxSecretBytes)))
	c.applyOperations(c.buildPutSecret("secret-0", strings.Repeat("y", api.MaxSecretBytes)))
}

func TestRollingOfConsumersIsBoundedInACommandAndABlock(t *testing.T) {
	const consumerCount = 1024
	c := newCluster(t)
	setup := []*api.Operation{c.buildPutSecret("key", "one")}
	for index := range consumerCount {
		setup = append(setup, buildDeploy(fmt.Sprint("web", index), 0, "key"))
	}
	c.applyOperations(setup...)
	allowedCount := maxRevisionCost/consumerCount + 1
	puts := slices.Repeat([]*api.Operation{c.buildPutSecret("key", "two")}, allowedCount+1)
	c.expectResult("root", api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "separate commands", puts...)

	var commands []*Command
	for _, put := range puts {
		commands = append(commands, c.openSession("root").buildCommand(put))
	}
	unrelated := c.openSession("root").buildCommand(buildScale("web0", 1))
	require.Equal(t, allowedCount+1, len(c.executeBlock(nil, append(commands, unrelated)...).Results), "result count")
	require.Equal(t, Executable, c.state.Classify(commands[allowedCount]), "class of the postponed write")
	require.Equal(t, codeApplied, c.executeBlock(nil, commands[allowedCount]).Results[0].Code, "its code in the next block")
}

func TestRollbacksOfLargeSpecsAreBoundedInACommandAndABlock(t *testing.T) {
	const specKiB = 100
	c := newCluster(t)
	for _, letter := range []string{"a", "b"} {
		deploy := buildDeploy("web", 0)
		deploy.GetDeployService().Spec.Task.Env = []string{"A=" + strings.Repeat(letter, specKiB<<10)}
		c.applyOperations(deploy)
	}
	// Each rollback undoes the previous one, so all but the first must name their revision.
	allowed := make([]*api.Operation, maxRevisionCost/(specKiB+1)+1)
	for index := range allowed {
		allowed[index] = buildRollbackTo("web", uint64(index+1))
	}
	unnamed, named := buildRollbackTo("web", 0), buildRollbackTo("web", uint64(len(allowed)+1))
	allowed[0] = unnamed
	for _, rollback := range []*api.Operation{unnamed, named} {
		c.expectResult("root", api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "separate commands", append(allowed, rollback)...)
	}
	results := c.executeBlock(nil, c.openSession("root").buildCommand(allowed...),
		c.openSession("root").buildCommand(unnamed), c.openSession("root").buildCommand(named)).Results
	if len(results) != 1 || results[0].Code != codeApplied {
		t.Fatalf("results are %v, expected only the first command to apply", results)
	}
}

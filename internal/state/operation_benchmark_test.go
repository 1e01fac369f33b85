package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
)

// applyInCommands applies operations in commands that the budgets of the signer allow.
func (c *cluster) applyInCommands(operations []*api.Operation, operationsPerCommand int) {
	for chunk := range slices.Chunk(operations, operationsPerCommand) {
		c.applyOperations(chunk...)
		c.jumpTime(60_000)
	}
}

func buildEach(count int, prefix string, build func(name string) *api.Operation) []*api.Operation {
	return lo.Times(count, func(index int) *api.Operation { return build(fmt.Sprint(prefix, index)) })
}

func buildAddAdministrator(name string) *api.Operation { return buildAddOperator(name, roleAdmin, "") }

func buildUpdateNetwork(update *api.UpdateNetwork) *api.Operation {
	return &api.Operation{Kind: &api.Operation_UpdateNetwork{UpdateNetwork: update}}
}

func buildUpdateWorker(update *api.UpdateWorker) *api.Operation {
	return &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: update}}
}

func buildLabels(count, valueBytes int) []*api.Label {
	return lo.Times(count, func(index int) *api.Label {
		return &api.Label{Key: fmt.Sprint("k", index), Value: strings.Repeat("v", valueBytes)}
	})
}

func (c *cluster) buildLastingToken(name string) *api.Operation {
	operation := c.buildCreateToken(name, 1)
	operation.GetCreateJoinToken().ExpiresAtMs += 1000 * hourMs
	return operation
}

// addProposals lets each of proposerCount new administrators open the most proposals, with the most changes.
func (c *cluster) addProposals(proposerCount int) {
	c.applyOperations(append(buildEach(proposerCount, "proposer", buildAddAdministrator), buildSetThreshold(2))...)
	for index := range proposerCount * maxOpenProposals {
		changes := buildEach(maxProposalChanges, fmt.Sprint("proposed", index, "-"), buildAddAdministrator)
		c.expectResult(fmt.Sprint("proposer", index/maxOpenProposals), codeApplied, "", buildPropose(changes...))
		c.jumpTime(10_000)
	}
}

// beginRangeChange leaves tasks in the previous address range only on the last of workerCount workers.
func (c *cluster) beginRangeChange(workerCount, tasksPerWorker int) {
	c.applyInCommands(buildEach(workerCount, "w", buildAddContainerWorker), MaxOperations)
	c.applyOperations(buildUpdateNetwork(&api.UpdateNetwork{Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD}))
	old := buildNetworkDeploy("old")
	old.GetDeployService().Spec.Placement = &api.Placement{Constraints: []string{fmt.Sprint("node.hostname==w", workerCount-1)}}
	c.applyOperations(old)
	c.settleTasks()
	c.applyOperations(buildUpdateNetwork(&api.UpdateNetwork{AddressRange: &api.AddressRange{Address: 100<<24 | 64<<16, PrefixLength: 10}}))
	c.applyOperations(buildAttachedDeploy("new", uint32(workerCount*tasksPerWorker), &api.NetworkAttachment{Name: "back"}))
	c.settleTasks()
}

// BenchmarkLongestOperations reports the duration of blocks that repeat one kind of operation beside a state at the limits: as
// one command, and as one command for each operation.
func BenchmarkLongestOperations(b *testing.B) {
	repeat := func(operations ...*api.Operation) []*api.Operation {
		return slices.Repeat(operations, 4000/len(operations))
	}
	addKeys := func(c *cluster) {
		c.applyInCommands(buildEach(4000, "admin", buildAddAdministrator), 1000)
		c.applyInCommands(buildEach(1000, "token", c.buildLastingToken), 50)
	}
	addSecrets := func(c *cluster) {
		c.applyInCommands(buildEach(MaxSecrets, "secret", func(name string) *api.Operation { return c.buildPutSecret(name, "value") }), 1000)
	}
	addLabeledWorker := func(c *cluster) {
		add := buildAddWorker("w0")
		add.GetAddWorker().Spec.Labels = buildLabels(127, 50)
		c.applyOperations(add)
	}
	type operations = []*api.Operation
	for _, test := range []struct {
		name    string
		prepare func(*cluster) operations
	}{
		{"operator.remove", func(c *cluster) operations { addKeys(c); return buildEach(4000, "admin", buildRemoveOperator) }},
		{"operator.suspend", func(c *cluster) operations { addKeys(c); return buildEach(4000, "admin", buildSuspend) }},
		{"operator.update", func(c *cluster) operations {
			addKeys(c)
			return buildEach(4000, "admin", func(name string) *api.Operation {
				return buildUpdateOperator(&api.UpdateOperator{Name: name, ExpiresAtMs: new(c.clockMs + hourMs)})
			})
		}},
		{"cluster.approval-threshold", func(c *cluster) operations { addKeys(c); return repeat(buildSetThreshold(1)) }},
		{"join-token.create", func(c *cluster) operations {
			addKeys(c)
			return repeat(c.buildLastingToken("new"), &api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: "new"}}})
		}},
		{"operator.add with a prefix", func(c *cluster) operations {
			c.applyInCommands(buildEach(99_000, "team-", func(name string) *api.Operation { return buildDeploy(name, 0) }), MaxOperations)
			return repeat(buildAddOperator("scaler", roleScaler, "team-"), buildRemoveOperator("scaler"))
		}},
		{"worker.add beside proposals", func(c *cluster) operations { c.addProposals(32); return buildEach(4000, "w", buildAddWorker) }},
		{"proposal.create", func(c *cluster) operations {
			c.addProposals(32)
			return repeat(buildPropose(buildAddAdministrator("root")))
		}},
		{"worker.update", func(c *cluster) operations {
			addLabeledWorker(c)
			return repeat(buildUpdateWorker(&api.UpdateWorker{Name: "w0", AddLabels: []*api.Label{{Key: "a"}}}))
		}},
		{"worker.remove", func(c *cluster) operations {
			c.applyInCommands(buildEach(400, "w", buildAddWorker), MaxOperations)
			c.applyOperations(buildDeploy("web", 200_000))
			c.settleTasks()
			return buildEach(400, "w", buildRemoveWorker)
		}},
		{"grant.update", func(c *cluster) operations {
			permissions := lo.Times(510, func(index int) string { return fmt.Sprint("bind:/", strings.Repeat("a/", 100), index) })
			c.applyOperations(buildUpdateGrant("web", strings.Join(permissions, " "), ""))
			c.applyOperations(buildMountingDeploy("web", 0, lo.Map(permissions[:64], func(permission string, _ int) *api.Mount {
				return &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: strings.TrimPrefix(permission, "bind:")}
			})...))
			return repeat(buildUpdateGrant("web", "privileged", ""))
		}},
		{"secret.reshare", func(c *cluster) operations {
			put := c.buildPutSecret("key", "value")
			put.GetPutSecret().Labels = buildLabels(128, 4096)
			c.applyOperations(put)
			return repeat(c.buildReshares(c.state.Managers())...)[:3000]
		}},
		{"replacement.stage", func(c *cluster) operations {
			c.stageReplacement(0, "new")
			return repeat(c.buildStage())[:2000]
		}},
		{"replacement.complete", func(c *cluster) operations {
			addSecrets(c)
			c.advanceTime(1000)
			c.applyInCommands(c.buildReshares(c.stageReplacement(0, "new"))[:MaxSecrets-1], 1000)
			return repeat(c.buildComplete())
		}},
		{"replacement.cancel", func(c *cluster) operations {
			addSecrets(c)
			c.advanceTime(1000)
			c.applyInCommands(c.buildReshares(c.stageReplacement(0, "new")), 1000)
			return repeat(buildCancel())
		}},
		{"network.update", func(c *cluster) operations {
			c.beginRangeChange(1000, 200)
			return repeat(buildUpdateNetwork(&api.UpdateNetwork{}))[:400]
		}},
		{"service.logs", func(c *cluster) operations {
			c.applyOperations(buildDeploy("web", 0))
			return repeat(buildGrantLogAccess("web", deriveSealingKey("reader").PublicKey().Bytes()))
		}},
		{"service.deploy with volumes", func(c *cluster) operations {
			c.applyOperations(buildAddContainerWorker("w0"))
			mounts := lo.Times(64, func(index int) *api.Mount {
				return &api.Mount{Source: fmt.Sprint("a", strings.Repeat("{{.Task.Slot}}", 17), "-", index)}
			})
			return buildEach(12, "s", func(name string) *api.Operation { return buildMountingDeploy(name, 4, mounts...) })
		}},
		{"service.deploy", func(c *cluster) operations {
			permissions := lo.Times(510, func(index int) string { return fmt.Sprint("bind:/", strings.Repeat("a/", 100), index) })
			c.applyOperations(buildUpdateGrant("shop_web", strings.Join(permissions, " "), ""), buildLargeDeploy())
			return repeat(buildContainerDeploy("shop_web", 0, nil))
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			c := newCluster(b)
			repeated := test.prepare(c)
			c.jumpTime(hourMs / 4)
			c.advanceTime(1000)
			blocks := map[string][]*Command{"command-ms": {c.openSession("root").buildCommand(repeated...)}}
			for _, operation := range repeated {
				blocks["commands-ms"] = append(blocks["commands-ms"], c.openSession("root").buildCommand(operation))
				blocks["dry-runs-ms"] = append(blocks["dry-runs-ms"], c.openSession("root").buildCommand(operation, dryRunOperation))
			}
			for b.Loop() {
				for unit, commands := range blocks {
					start := time.Now()
					_, effects := c.state.Execute(Block{Height: c.state.Height() + 1, Commands: commands})
					b.ReportMetric(float64(time.Since(start).Milliseconds()), unit)
					last := effects.Results[len(effects.Results)-1]
					b.Logf("%s: %d results, scan cost %d, last %v %.90s", unit, len(effects.Results), effects.scanCost, last.Code, last.Message)
				}
			}
		})
	}
}

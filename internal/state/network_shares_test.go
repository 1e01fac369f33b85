package state

import (
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
)

func buildShare(network, prefix string, hosts ...string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ShareNetwork{ShareNetwork: &api.NetworkShare{Network: network, Prefix: prefix, Hosts: hosts}}}
}

func buildUnshare(prefix string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_UnshareNetwork{UnshareNetwork: &api.UnshareNetwork{Network: "public", Prefix: prefix}}}
}

func buildAttachedDeploy(name string, replicas uint32, networks ...*api.NetworkAttachment) *api.Operation {
	operation := buildContainerDeploy(name, replicas, &api.ContainerSpec{Hostname: "host-of-" + name})
	operation.GetDeployService().Spec.Task.Networks = networks
	return operation
}

func newTenantCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("engine"), buildAddOperator("shop", api.Role_ROLE_DEPLOYER, "shop"),
		buildAddOperator("blog", api.Role_ROLE_DEPLOYER, "blog"))
	return c
}

func (c *cluster) listScopeNames(scope string) (names []string) {
	for leaf := range c.state.getStore().Trees.Directory.FindNested(scope).ListLeaves() {
		names = append(names, leaf.Key)
	}
	return names
}

func TestShareAdmitsOnlyItsPrefixAndOnlyAsAGuest(t *testing.T) {
	c, public := newTenantCluster(t), &api.NetworkAttachment{Name: "public"}
	claimed := &api.NetworkAttachment{Name: "public", Guest: true}
	c.expectResult("shop", codeDenied, `"public" does not`, buildAttachedDeploy("shop_web", 1, public))
	c.expectResult("shop", codeDenied, `"public" does not`, buildAttachedDeploy("shop_web", 1, claimed))
	c.expectResult("shop", codeDenied, "role admin", buildShare("public", "shop"))
	c.applyOperations(buildShare("public", "shop"))
	c.state = reloadState(t, c.state)
	c.expectResult("blog", codeDenied, `"public" does not`, buildAttachedDeploy("blog_web", 1, claimed))
	c.expectResult("shop", codeDenied, `"other" does not`, buildAttachedDeploy("shop_web", 1, public, &api.NetworkAttachment{Name: "other", Guest: true}))
	c.expectResult("shop", codeApplied, "", buildAttachedDeploy("shop_web", 1, public))
	c.applyOperations(buildAttachedDeploy("shop_admin", 1, public), buildAttachedDeploy("shop2", 1, claimed))
	for service, isGuest := range map[string]bool{"shop_web": true, "shop_admin": true, "shop2": false} {
		require.Equal(t, isGuest, c.getService(service).Spec.Task.Networks[0].Guest, service)
	}
}

func TestGuestPublishesOnlyItsServiceNameInTheGuestScope(t *testing.T) {
	c := newTenantCluster(t)
	greedy := &api.NetworkAttachment{Name: "public", Aliases: []string{"db"}, Internal: true}
	c.applyOperations(buildShare("public", "shop"), buildAttachedDeploy("proxy", 1, &api.NetworkAttachment{Name: "public"}))
	c.expectResult("shop", codeApplied, "", buildAttachedDeploy("shop_Web", 1, greedy), buildAttachedDeploy("shop.example.com", 1, greedy))
	c.settleTasks()
	for range 2 {
		require.ElementsMatch(t, []string{"proxy", "host-of-proxy", directory.GuestsName}, c.listScopeNames("public"))
		require.ElementsMatch(t, []string{"shop_web", "/shop.example.com"}, c.listScopeNames(directory.GetGuestScope("public")))
		c.state = reloadState(t, c.state)
	}
	for _, name := range []string{"shop_Web", "shop.example.com"} {
		c.applyOperations(&api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}})
	}
	require.ElementsMatch(t, []string{"proxy", "host-of-proxy"}, c.listScopeNames("public"))
	require.Empty(t, c.listScopeNames(directory.GetGuestScope("public")))
}

func TestRollbackRestoresNeitherAMembershipNorADeletedShare(t *testing.T) {
	c, public := newTenantCluster(t), &api.NetworkAttachment{Name: "public"}
	buildRollback := func(revision uint64) *api.Operation {
		return &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "shop_web", Revision: revision}}}
	}
	c.applyOperations(buildAttachedDeploy("shop_web", 0, public), buildShare("public", "shop"))
	c.expectResult("shop", codeApplied, "", buildAttachedDeploy("shop_web", 0, public))
	c.expectResult("shop", codeDenied, `"public" does not`, buildRollback(1))
	c.expectResult("root", codeConflict, `"shop_web" is still a guest`, buildUnshare("shop"))
	c.expectResult("shop", codeApplied, "", buildAttachedDeploy("shop_web", 0))
	c.advanceTime(10_000)
	c.applyOperations(buildUnshare("shop"))
	c.expectResult("root", api.ResultCode_RESULT_CODE_NOT_FOUND, "is not shared", buildUnshare("shop"))
	for _, signer := range []string{"shop", "root"} {
		c.expectResult(signer, codeDenied, "no longer shared", buildRollback(2))
	}
}

func TestRestoreMakesNoGuestAFullMember(t *testing.T) {
	c := newTenantCluster(t)
	c.applyOperations(buildShare("public", "shop"), buildAttachedDeploy("shop_web", 0, &api.NetworkAttachment{Name: "public"}))
	c.applyOperations(buildRemoveService("shop_web"))
	c.applyOperations(buildUnshare("shop"))
	restore := c.getTombstone(removedServices, "shop_web").MakeRestore()
	c.expectResult("root", codeDenied, "no longer shared", restore)
	c.applyOperations(buildShare("public", "shop"))
	c.expectResult("root", codeApplied, "", restore)
	c.expectResult("root", codeConflict, `"shop_web" is still a guest`, buildUnshare("shop"))
}

func TestSharesAreValidatedAndListedByPrefix(t *testing.T) {
	c := newTenantCluster(t)
	c.applyOperations(buildShare("public", "shop", "old.example.com"), buildShare("public", "shop", "Shop.example.com", "*.shop.example.com"),
		buildShare("public", "blog", "old.example.com"), buildShare("shop_api", "bank"))
	for _, share := range []*api.Operation{
		buildShare("", "wiki"), buildShare("public", ""), buildShare("wiki_default", "wiki"),
		buildShare("public", "wiki", "*"), buildShare("public", "wiki", "a.*.com"), buildShare("public", "wiki", "https://wiki.example.com"),
	} {
		c.expectResult("root", codeInvalid, "", share)
	}
	for _, share := range []*api.Operation{
		buildShare("public", "shop_eu"), buildShare("public", "Shop"),
		buildShare("public", "wiki", "*.example.com"), buildShare("public", "wiki", "wiki.shop.example.com"),
	} {
		c.expectResult("root", codeConflict, "overlaps", share)
	}
	for reader, expected := range map[string]string{
		"blog": "[public blog [old.example.com]]", "shop": "[public shop [*.shop.example.com shop.example.com] shop_api bank []]",
	} {
		shares := c.queryAs(reader, &api.Query{Kind: api.QueryKind_QUERY_KIND_NETWORK_SHARES}).NetworkShares
		require.Equal(t, expected, fmt.Sprint(lo.Map(shares, func(share *api.NetworkShare, _ int) string {
			return fmt.Sprintf("%s %s %s", share.Network, share.Prefix, share.Hosts)
		})))
	}
}

func TestShareNeedsTheApprovalThreshold(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildShare("public", "blog"), buildAddOperator("second", api.Role_ROLE_ADMIN, ""), buildAddOperator("third", api.Role_ROLE_ADMIN, ""))
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetApprovalThreshold{SetApprovalThreshold: &api.SetApprovalThreshold{Threshold: 2}}})
	for _, change := range []*api.Operation{buildShare("public", "shop"), buildUnshare("blog")} {
		c.expectResult("root", api.ResultCode_RESULT_CODE_APPROVAL_REQUIRED, "", change)
	}
}

func TestOutdatedAgentPreventsAShareOrGetsNoNetworkedTask(t *testing.T) {
	c := newTenantCluster(t)
	outdated := &api.WorkerTunnel{PublicKey: derivePublicKey("tunnel"), Port: 7406}
	c.reportTunnel(outdated)
	c.expectResult("root", codeConflict, `worker "engine" cannot isolate guests`, buildShare("public", "shop"))
	c.reportTunnel(&api.WorkerTunnel{PublicKey: outdated.PublicKey, Port: outdated.Port, SendsTaskNumbers: true})
	c.applyOperations(buildShare("public", "shop"))
	c.state = reloadState(t, c.state)
	c.reportTunnel(outdated)
	c.applyOperations(buildAttachedDeploy("shop_web", 1, &api.NetworkAttachment{Name: "public"}))
	require.Empty(t, c.listTaskIDs(0))
	require.Contains(t, c.state.getStore().Workers.Get(0).Problem.GetMessage(), "cannot isolate the guests")
}

package knownissues

import "github.com/quorate/quorate/internal/verify/release"

// knownIssue is one row of the README's table of known issues. Without scripts and a test, it has a noScriptReason.
type knownIssue struct {
	id      string
	scripts []script
	// test is FILE:FUNCTION of a Go test that calls knownissue.ExpectFailure. FILE is relative to the repository's root.
	test           string
	noScriptReason string
}

func (i knownIssue) isReproduced() bool { return len(i.scripts) > 0 || i.test != "" }

// script reproduces a bug on the real programs. Its argument is the directory of the programs. It exits with 1 while
// the bug exists, with 0 without it, and with 2 if its setup fails.
type script struct {
	// path is relative to testdata.
	path string
	// variable is an optional NAME=VALUE for the script's environment.
	variable string
	// oldCommit is the earlier release that the script expects in $OLD_BIN_DIR, if any.
	oldCommit string
	// dependsOnTiming marks a race, which can exit with 0 although the bug exists.
	dependsOnTiming bool
	// isExtended marks a script that takes over 100 s, or needs QEMU or a loop device.
	isExtended bool
}

const (
	foundByReading = "found by reading the code, and not reproduced"
	remainderOfFix = "the remainder of a fixed bug, and not reproduced"
	gapInTests     = "a gap in the tests, not a behavior of the programs"
)

// knownIssues has the order of the README: worst first.
var knownIssues = []knownIssue{
	{id: "LOSS-28", noScriptReason: "the remainder of a fix, found by reading"},
	{id: "LOSS-24", scripts: []script{{path: "operations/lost-worker-directory-two-writers.py", dependsOnTiming: true}}},
	{id: "LOSS-25", noScriptReason: remainderOfFix},
	{id: "LOSS-13", noScriptReason: remainderOfFix},
	{id: "LOSS-27", noScriptReason: "documented behavior, for which no script was written"},
	{id: "LOSS-21", noScriptReason: remainderOfFix},
	{id: "LOSS-17", noScriptReason: remainderOfFix},
	{id: "LOSS-26", scripts: []script{{path: "operations/damaged-segment-is-not-counted.py"}}},
	{id: "HALT-12", scripts: []script{{path: "hosts/corrected-clocks-stop-the-cluster.py", dependsOnTiming: true}}},
	{id: "HALT-9", noScriptReason: "TestStatusNamesATieThatFormedBeforeTheLossOfAJournal shows it in the simulator"},
	{id: "HALT-13", scripts: []script{{path: "access/offered-keys.sh"}}},
	{id: "HALT-18", noScriptReason: foundByReading},
	{id: "HALT-7", noScriptReason: remainderOfFix},
	{id: "HALT-22", scripts: []script{{path: "operations/backup-fills-manager-disks.py", dependsOnTiming: true, isExtended: true}}},
	{id: "HALT-10", noScriptReason: remainderOfFix},
	{id: "HALT-14", noScriptReason: remainderOfFix},
	{id: "HALT-5", noScriptReason: remainderOfFix},
	{id: "HALT-23", noScriptReason: "reported by a review, and not reproduced on this code"},
	{id: "HALT-24", noScriptReason: "each was measured once, and no script was written"},
	{id: "HALT-17", noScriptReason: "recorded earlier, and not tried again"},
	{id: "TASK-31", noScriptReason: "the remainder of a fix, found by reading"},
	{id: "TASK-33", scripts: []script{{path: "volumes/removed-service-blocks-host-path.sh"}}},
	{id: "CLIENT-13", scripts: []script{{path: "operations/command-applies-past-deadline.py", dependsOnTiming: true}}},
	{id: "TASK-27", scripts: []script{{path: "operations/hung-worker-disk-hides-exit.py", isExtended: true}}},
	{id: "TOOL-9", noScriptReason: remainderOfFix},
	{id: "TOOL-8", scripts: []script{{path: "operations/level1-raise-reruns-job.py", dependsOnTiming: true, oldCommit: release.Level1Commit}}},
	{id: "TASK-15", noScriptReason: remainderOfFix},
	{id: "CLIENT-22", scripts: []script{{path: "operations/removal-waits-for-new-service.py", dependsOnTiming: true}}},
	{id: "NET-6", scripts: []script{
		{path: "networks/network-change-cuts-off-old-tasks.sh", dependsOnTiming: true},
		{path: "networks/network-change-exposes-old-tasks.sh"},
		{path: "networks/port-change-closes-both-ports.sh"},
	}},
	{id: "SEC-7", scripts: []script{
		{path: "access/join-token-outlasts-operator.sh"},
		{path: "access/log-grant-outlasts-operator.sh", dependsOnTiming: true},
		{path: "access/removed-administrator-signs-succession.sh"},
	}},
	{id: "SEC-10", scripts: []script{{path: "access/events-follow-operator-name.sh"}}},
	{id: "SEC-6", scripts: []script{
		{path: "access/start-first-doubles-quota.sh", dependsOnTiming: true},
		{path: "access/secret-labels-escape-quota.sh"},
		{path: "access/quota-without-workers.sh"},
	}},
	{id: "SEC-2", noScriptReason: remainderOfFix},
	{id: "SEC-3", noScriptReason: foundByReading},
	{id: "NET-3", noScriptReason: remainderOfFix},
	{id: "NET-13", scripts: []script{{path: "networks/vxlan-after-flush.sh", dependsOnTiming: true}}},
	{id: "SEC-1", noScriptReason: remainderOfFix},
	{id: "NET-10", scripts: []script{{path: "networks/large-network-drops-task-addresses.sh"}}},
	{id: "NET-11", scripts: []script{{path: "networks/resolved-names-exhaust-subscriptions.sh"}}},
	{id: "NET-12", scripts: []script{{path: "guards/copied-tunnel-key-isolates-worker.sh"}}},
	{id: "TOOL-17", scripts: []script{{path: "operations/salvage-with-lagging-survivor.py", isExtended: true}}},
	{id: "TOOL-19", scripts: []script{
		{path: "operations/salvage-after-reconfiguration.py", dependsOnTiming: true},
		{path: "operations/salvage-after-reconfiguration-with-vote.py", dependsOnTiming: true},
	}},
	{id: "TOOL-20", scripts: []script{{path: "operations/salvage-in-mixed-cluster.py", dependsOnTiming: true, oldCommit: release.Level3Commit}}},
	{id: "TOOL-3", scripts: []script{{path: "operations/upgrade-host-port-outage.py", dependsOnTiming: true, oldCommit: release.Level2Commit}}},
	{id: "TOOL-5", scripts: []script{{path: "operations/upgrade-crash-leaves-container-offline.py", dependsOnTiming: true, oldCommit: release.Level2Commit}}},
	{id: "TOOL-11", scripts: []script{{path: "operations/global-service-down-no-alert.py"}}},
	{id: "TOOL-6", noScriptReason: foundByReading},
	{id: "TASK-20", scripts: []script{{path: "operations/full-secrets-directory-is-not-impaired.py"}}},
	{id: "TASK-25", scripts: []script{{path: "operations/worker-gets-unstartable-tasks.py", dependsOnTiming: true}}},
	{id: "TASK-35", noScriptReason: "seen on real processes, and no script was kept"},
	{id: "TASK-28", noScriptReason: foundByReading},
	{id: "TASK-29", noScriptReason: foundByReading},
	{id: "TASK-30", noScriptReason: foundByReading},
	{id: "TASK-23", noScriptReason: remainderOfFix},
	{id: "NET-15", scripts: []script{{path: "networks/deploy-captures-restarting-listener.sh", dependsOnTiming: true}}},
	{id: "NET-16", scripts: []script{
		{path: "networks/previous-address-range-stays-blocked.sh"},
		{path: "networks/range-change-cuts-off-stopped-agent.sh"},
	}},
	{id: "NET-17", scripts: []script{{path: "hosts/vxlan-keeps-old-source-address.py", isExtended: true}}},
	{id: "NET-20", noScriptReason: "seen in a package test with TUNNEL_KIND_VXLAN in tags_test.go, and not on the programs"},
	{id: "NET-18", scripts: []script{{path: "networks/virtual-address-is-reused-at-once.sh"}}},
	{id: "NET-19", scripts: []script{{path: "networks/blocked-tunnel-stays-ready.sh", dependsOnTiming: true}}},
	{id: "NET-21", scripts: []script{{path: "networks/runtime-copy-outlives-downgrade.sh", dependsOnTiming: true, oldCommit: release.Level3Commit}}},
	{id: "NET-22", noScriptReason: "seen on real processes, with a script that gives no verdict"},
	{id: "NET-5", noScriptReason: foundByReading},
	{id: "NET-7", noScriptReason: foundByReading},
	{id: "SEC-11", scripts: []script{{path: "access/rejections-name-foreign-objects.sh"}}},
	{id: "SEC-12", scripts: []script{{path: "access/dns-setting-reaches-host-loopback.sh"}}},
	{id: "SEC-13", scripts: []script{{path: "access/removal-needs-access-budget.sh", dependsOnTiming: true}}},
	{id: "SEC-14", noScriptReason: foundByReading},
	{id: "SEC-15", noScriptReason: foundByReading},
	{id: "TOOL-14", scripts: []script{{path: "operations/worker-downgrade-after-drain.py", oldCommit: release.Level2Commit}}},
	{id: "TOOL-15", scripts: []script{{path: "operations/raise-narrows-prefix-silently.py", oldCommit: release.Level2Commit}}},
	{id: "TOOL-21", noScriptReason: foundByReading},
	{id: "CLIENT-19", scripts: []script{{path: "operations/verify-accepts-moved-events.py"}}},
	{id: "CLIENT-25", noScriptReason: "seen once, and no script was kept"},
	{id: "CLIENT-26", noScriptReason: "seen once, and no script was kept"},
	{id: "CLIENT-21", noScriptReason: "it showed in 6 of 182,000 commands of a randomized run"},
	{id: "TASK-26", noScriptReason: remainderOfFix},
	{id: "TASK-34", scripts: []script{{path: "clients/evicted-worker-has-tasks-left-to-move.py"}}},
	{id: "TEST-5", noScriptReason: gapInTests},
	{id: "TEST-3", noScriptReason: gapInTests},
	{id: "TEST-4", noScriptReason: gapInTests},
	{id: "TEST-6", noScriptReason: gapInTests},
	{id: "TEST-7", noScriptReason: gapInTests},
}

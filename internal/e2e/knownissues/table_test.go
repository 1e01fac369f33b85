package knownissues

import "github.com/quorate/quorate/internal/verify/release"

// knownIssue is a known issue that has scripts. The others have Go tests in the packages of their causes.
type knownIssue struct {
	id      string
	scripts []script
}

// script reproduces a bug on the real programs. Its argument is the directory of the programs. It exits with 1 while
// the bug exists, with 0 without it, and with 2 if its setup fails.
type script struct {
	// path is relative to testdata.
	path string
	// oldCommit is the earlier release that the script expects in $OLD_BIN_DIR, if any.
	oldCommit string
	// dependsOnTiming marks a race, which can exit with 0 although the bug exists.
	dependsOnTiming bool
}

var knownIssues = []knownIssue{
	{id: "TOOL-8", scripts: []script{{path: "operations/level1-raise-reruns-job.py", dependsOnTiming: true, oldCommit: release.Level1Commit}}},
	{id: "NET-98", scripts: []script{{path: "containers/new-client-misses-stopped-agent.sh"}}},
	{id: "TASK-215", scripts: []script{{path: "containers/log-cache-ignores-limits.sh"}}},
	{id: "NET-39", scripts: []script{{path: "containers/engine-shows-no-traffic.sh"}}},
}

package main

import (
	"fmt"
	"go/ast"
	"regexp"
	"strings"
)

// traits is a set of the properties that decide how a test runs. A test has the traits of all functions and package
// variables that it refers to, directly or through others.
type traits uint16

const (
	// usesVirtualTime marks a call of synctest.Test.
	usesVirtualTime traits = 1 << iota
	// usesSystem marks test code that opens sockets or starts processes, which cannot run on virtual time.
	usesSystem
	// mayUseWallTime marks a timer, and also a socket or a process outside test code. Beside usesVirtualTime it has no
	// effect, because the timers are then virtual, and the harness replaces the sockets.
	mayUseWallTime
	// usesCluster marks a test with whole managers, which takes seconds under the race detector.
	usesCluster
	// usesNamespaces marks a test with Docker Engines or network namespaces, whose changes take locks of the whole kernel.
	usesNamespaces

	// The remaining traits come from directives.
	isDeterministic
	omitsRaceDetector
	repeatsWithoutRaceDetector
	repeatsWithSmallLimits
	runsAlone
	usesDisk
)

// directives maps each directive to its trait. It stands in the doc comment of a function or of a package. The latter
// applies to the tests of that package only.
var directives = map[string]traits{
	// The function's timers, sockets and processes cannot change a result. An example is a call of the compiler.
	"//test:deterministic": isDeterministic,
	"//test:norace":        omitsRaceDetector,
	"//test:alsonorace":    repeatsWithoutRaceDetector,
	"//test:smalllimits":   repeatsWithSmallLimits,
	"//test:alone":         runsAlone,
	"//test:disk":          usesDisk,
}

// The patterns match the full name of a function, such as "(*net.Dialer).DialContext".
var (
	systemFunctions = regexp.MustCompile(`^(os/exec\.Command|os\.StartProcess|syscall\.ForkExec|net\.(Listen|Dial)|` +
		`\(\*net\.(Dialer|ListenConfig)\)\.|net/http/httptest\.New(TLS|Unstarted)?Server|.*/testscript\.Run$|` +
		`.*/verify/testcluster\.Start$|.*/verify/dockertest\.)`)
	timerFunctions = regexp.MustCompile(`^(time\.(Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$|context\.With(Timeout|Deadline)|` +
		`.*/testify/(assert|require)\.(Eventually|Never))`)
)

// getReferenceTraits returns the traits of a reference to the function with fullName, apart from those of its body.
func getReferenceTraits(fullName string, isInTestFile bool) traits {
	switch isSystemFunction := systemFunctions.MatchString(fullName); {
	case fullName == "testing/synctest.Test":
		return usesVirtualTime
	case strings.HasSuffix(fullName, "/verify/inprocess.Create"):
		return usesCluster
	case strings.HasSuffix(fullName, "/verify/dockertest.RequireIsolation"):
		return usesSystem | usesNamespaces
	case isSystemFunction && isInTestFile:
		return usesSystem
	case isSystemFunction, timerFunctions.MatchString(fullName), fullName == "time.Since" && isInTestFile:
		return mayUseWallTime
	}
	return 0
}

func parseDirectives(doc *ast.CommentGroup) (parsed traits, _ error) {
	if doc == nil {
		return 0, nil
	}
	for _, comment := range doc.List {
		if !strings.HasPrefix(comment.Text, "//test:") {
			continue
		}
		trait, isKnown := directives[comment.Text]
		if !isKnown {
			return 0, fmt.Errorf("unknown directive %q: see docs/internals/testing.md", comment.Text)
		}
		parsed |= trait
	}
	return parsed, nil
}

func (t traits) has(trait traits) bool { return t&trait != 0 }

// usesWallTime reports whether the load of the machine can change the result of a test with t.
func (t traits) usesWallTime() bool {
	return !t.has(isDeterministic) && (t.has(usesSystem) || t.has(mayUseWallTime) && !t.has(usesVirtualTime))
}

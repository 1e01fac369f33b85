// Package taskspec interprets the text fields of a task spec, so that clients and workers agree on their meaning.
package taskspec

import (
	"fmt"
	"strconv"
	"strings"
)

// The range of Linux's real-time signals, as glibc and Docker number them.
const (
	firstRealTimeSignal = 34
	lastRealTimeSignal  = 64
)

// signalNumbers has Linux's numbers whatever system the client runs on.
var signalNumbers = func() map[string]int {
	numbers := map[string]int{"IOT": 6, "CLD": 17, "POLL": 29, "RTMIN": firstRealTimeSignal, "RTMAX": lastRealTimeSignal}
	for index, name := range strings.Fields("HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT " +
		"CHLD CONT STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS") {
		numbers[name] = index + 1
	}
	for offset := 1; offset <= lastRealTimeSignal-firstRealTimeSignal; offset++ {
		numbers["RTMIN+"+strconv.Itoa(offset)] = firstRealTimeSignal + offset
		numbers["RTMAX-"+strconv.Itoa(offset)] = lastRealTimeSignal - offset
	}
	return numbers
}()

// ParseSignal returns the Linux number of a stop signal: a number, or a name such as SIGTERM, term or SIGRTMIN+3.
// The empty name is SIGTERM.
func ParseSignal(name string) (int, error) {
	if name == "" {
		return signalNumbers["TERM"], nil
	}
	if number, err := strconv.ParseUint(name, 10, 8); err == nil && number > 0 && number <= lastRealTimeSignal {
		return int(number), nil
	}
	// Only ASCII is folded, so that the result does not depend on Unicode tables.
	upper := strings.Map(func(character rune) rune {
		if 'a' <= character && character <= 'z' {
			return character - 'a' + 'A'
		}
		return character
	}, name)
	if number, found := signalNumbers[strings.TrimPrefix(upper, "SIG")]; found {
		return number, nil
	}
	return signalNumbers["TERM"], fmt.Errorf("stop signal %+.64q is unknown: expected a name such as SIGTERM or SIGRTMIN+3, or 1 to %d", name, lastRealTimeSignal)
}

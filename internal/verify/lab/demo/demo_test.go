package demo

import (
	"strings"
	"testing"
	"time"
)

func TestEveryAttackIsTriedAndFails(t *testing.T) {
	var output strings.Builder
	if err := Run(t.Context(), Options{Output: &output, AttackDuration: 100 * time.Millisecond}); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	if count, expected := strings.Count(output.String(), "the attack failed"), len(attacks)+2; count != expected {
		t.Errorf("the output has %d failed attacks, expected %d:\n%s", count, expected, &output)
	}
	for _, current := range attacks {
		if !strings.Contains(output.String(), string(current.action)) {
			t.Errorf("the output counts no %s:\n%s", current.action, &output)
		}
	}
}

func TestHarmIsReportedAsSuccess(t *testing.T) {
	for name, seen := range map[string]observation{
		"no command":       {},
		"stale read":       {commandCount: 1, staleReadCount: 1},
		"moved task":       {commandCount: 1, movedTaskCount: 1},
		"uncertified task": {commandCount: 1, uncertifiedTaskCount: 1},
		"down worker":      {commandCount: 1, downWorkerCount: 1},
		"clock error":      {commandCount: 1, clockError: time.Hour},
	} {
		var output strings.Builder
		d := &demonstration{options: Options{Output: &output}}
		if d.printVerdict(seen.isHarmless()); d.successCount != 1 || !strings.Contains(output.String(), "SUCCEEDED") {
			t.Errorf("%s: the verdict is %q, expected a success of the attack", name, &output)
		}
	}
}

func TestInvalidAttackDurationIsRefused(t *testing.T) {
	if err := Run(t.Context(), Options{AttackDuration: -time.Second}); err == nil || !strings.Contains(err.Error(), "-1s") {
		t.Errorf("Run returned %v, expected an error that names -1s", err)
	}
}

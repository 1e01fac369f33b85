package compose

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingWithoutEffectGetsANotice(t *testing.T) {
	for _, test := range []struct{ format, ineffective, effective, expected string }{
		{"deploy: {mode: replicated-job, replicas: %s}, x-quorate: {schedule: '@daily'}", "0", "1", "0 replicas"},
		{"environment: [NVIDIA_VISIBLE_DEVICES=%s]", "all", "void", "NVIDIA_VISIBLE_DEVICES"},
		{"environment: [NVIDIA_VISIBLE_DEVICES=all], %s", "init: true", "gpus: [{count: 1}]", "NVIDIA_VISIBLE_DEVICES"},
		{"logging: {driver: syslog, options: {%s: 1m}}", "cache-max-size", "max-buffer-size", "ignores the log options"},
	} {
		listNotices := func(value string) []string {
			stack, err := loadBesideFiles(t, "services: {a: {image: a, "+fmt.Sprintf(test.format, value)+"}}")
			require.NoError(t, err)
			return stack.Notices
		}
		require.Contains(t, fmt.Sprint(listNotices(test.ineffective)), test.expected)
		require.Empty(t, listNotices(test.effective), test.format)
	}
}

func TestMisreadExtensionGetsAnErrorWithItsCause(t *testing.T) {
	const service = "services:\n  a:\n    image: a\n"
	const job = service + "    x-quorate:\n      schedule: "
	for content, expected := range map[string]string{
		"x-quorate:\n  - offline_restart: process\n" + service:    "x-quorate: expected a mapping",
		"x-quorate:\n  offline_restart:\u00a0process\n" + service: "no-break space",
		"x-Quorate:\n  offline_restart: process\n" + service:      "has an effect only as x-quorate",
		job + "*/5 * * * *": "line 5 has a value that starts with * or @",
		job + "* * * * *":   "line 5 has a value that starts with * or @",
		job + "@daily":      "line 5 has a value that starts with * or @",
	} {
		_, err := loadBesideFiles(t, content)
		require.ErrorContains(t, err, expected, content)
	}
	_, err := loadBesideFiles(t, "x-a: &a 1\nx-b: *a # or: @daily\nservices: [")
	require.Error(t, err)
	require.NotContains(t, err.Error(), "quotes")
}

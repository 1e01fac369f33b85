package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestStackStatesOutageSettingsOnceAndServicesOverrideThem(t *testing.T) {
	stack, err := loadBesideFiles(t, `
x-quorate: {offline_restart: Process, auto_rebalance: false, anchors: {a: 1}}
services:
  a: {image: a}
  b: {image: a, x-quorate: {offline_restart: none, auto_rebalance: "True"}}`)
	require.NoError(t, err)
	require.Equal(t, api.OfflineRestart_OFFLINE_RESTART_PROCESS, stack.Services[0].OfflineRestart)
	require.Equal(t, new(false), stack.Services[0].AutoRebalance)
	require.Equal(t, api.OfflineRestart_OFFLINE_RESTART_NONE, stack.Services[1].OfflineRestart)
	require.Nil(t, stack.Services[1].AutoRebalance)
}

func TestInvalidOutageSettingsAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"x-quorate: {offline_restart: always}\nservices: {a: {image: a}}": `x-quorate.offline_restart: "always" is unknown, expected none or process`,
		"services: {a: {image: a, x-quorate: {auto_rebalance: 2}}}":       `x-quorate.auto_rebalance: "2" is not true or false`,
	} {
		_, err := loadBesideFiles(t, content)
		require.ErrorContains(t, err, expected)
	}
}

func TestTopLevelSettingWithoutEffectIsReported(t *testing.T) {
	for _, key := range []string{"offline-restart", "offlineRestart", "Auto_Rebalance"} {
		_, err := loadBesideFiles(t, "x-quorate: {"+key+": false}\nservices: {a: {image: a}}")
		require.ErrorContains(t, err, "x-quorate."+key+": unknown key, expected ")
	}
	stack, err := loadBesideFiles(t, "x-quorate: {canaries: 1, priority: low, anchors: {a: 1}}\nservices: {a: {image: a}}")
	require.NoError(t, err)
	require.Len(t, stack.Notices, 1)
	require.Regexp(t, "top-level x-quorate.*: canaries, priority$", stack.Notices[0])

	stack, err = loadBesideFiles(t, "x-quorate: &settings {canaries: 1}\nservices: {a: {image: a, x-quorate: *settings}, b: {image: a}}")
	require.NoError(t, err)
	require.Empty(t, stack.Notices)
}

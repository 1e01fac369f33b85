package validity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// Managers of two releases run together during an upgrade. Do not edit these values: add a feature level.
func TestRulesEqualThoseOfThePreviousRelease(t *testing.T) {
	for name, rule := range map[string]struct{ actual, released int }{
		"MaxPayloadBytes":           {MaxPayloadBytes, 6_291_456},
		"MaxPayloadCommands":        {MaxPayloadCommands, 4096},
		"MaxPayloadFields":          {MaxPayloadFields, 262_144},
		"MaxSignerCommandsPerBlock": {MaxSignerCommandsPerBlock, 256},
		"MaxReportBytes":            {MaxReportBytes, 524_288},
		"MaxReportStatusUpdates":    {MaxReportStatusUpdates, 4096},
		"MaxReportFields":           {MaxReportFields, 32_768},
		"MaxReportWorkers":          {MaxReportWorkers, 16_384},
		"WindowBlocks":              {WindowBlocks, 128},
		"WindowBytes":               {WindowBytes, 16_777_216},
		"MaxEarlySkips":             {MaxEarlySkips, 3},
		"api.MaxCommandBytes":       {api.MaxCommandBytes, 2_097_152},
		"api.MaxMessageFields":      {api.MaxMessageFields, 131_072},
	} {
		require.Equal(t, rule.released, rule.actual, name)
	}
}

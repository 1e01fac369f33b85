package output

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode"

	"pgregory.net/rapid"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

const controlText = "a\x1b[2Jb\r\nc\td\u009b\u202e\x7f\U000e0001é"

func findNonGraphic(text string) int {
	return strings.IndexFunc(text, func(character rune) bool { return character != '\n' && !unicode.IsGraphic(character) })
}

func TestSanitizeEscapesControlCharactersAndKeepsText(t *testing.T) {
	expected := `a\x1b[2Jb\r\nc\td\u009b\u202e\x7f\U000e0001é`
	if actual := Sanitize(controlText); actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
	rapid.Check(t, func(t *rapid.T) {
		safe := Sanitize(string(rapid.SliceOf(rapid.Byte()).Draw(t, "text")))
		if findNonGraphic(safe) >= 0 || strings.Contains(safe, "\n") || strings.ToValidUTF8(safe, "") != safe {
			t.Fatalf("%q is not safe", safe)
		}
	})
}

func TestTableCellCannotAddRowsOrColumns(t *testing.T) {
	var output bytes.Buffer
	rows := NewTable("NAME", "MESSAGE")
	rows.AddRow("x\ty\nz", "")
	require.NoError(t, rows.Write(&output))
	if expected := "NAME      MESSAGE\nx\\ty\\nz\n"; output.String() != expected {
		t.Errorf("got %q, expected %q", output.String(), expected)
	}
}

func TestJSONIsSafeForTerminalsAndLossless(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, apijson.Write(&output, controlText, true))
	var decoded string
	if err := json.Unmarshal(output.Bytes(), &decoded); err != nil || decoded != controlText || findNonGraphic(output.String()) >= 0 {
		t.Errorf("%q decodes to %q, %v", output.String(), decoded, err)
	}
}

func TestJSONSpellsValuesAsTheCommandLineDoes(t *testing.T) {
	var output bytes.Buffer
	values := []Object{
		apijson.ConvertMessage(&api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, CommandId: []byte{0xab, 1}}),
		apijson.ConvertMessage(&api.Operator{Key: []byte{0xff, 0xff}, Role: 99}),
		apijson.ConvertMessage(&api.RollbackService{Revision: 7}),
	}
	require.NoError(t, apijson.Write(&output, values, false))
	expected := `[{"command_id":"ab01","kind":"worker_down","signer":"","worker":""},{"added_after_event":0,"backup_only":false,"expires_at_ms":0,"key":"__8","name":"","no_exec":false,"role":"99","service_prefix":"","suspended":false},{"name":"","revision":7}]` + "\n"
	if output.String() != expected {
		t.Errorf("got %s, expected %s", output.String(), expected)
	}
}

package compose

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeWithoutInterpolationNamesAPortThatItCannotParse(t *testing.T) {
	_, _, err := Merge(t.Context(), []File{{Path: "stack.yml", Content: []byte("services: {a: {image: a, ports: ['${PORT}:80']}}")}}, nil, true)
	require.ErrorContains(t, err, `services.a.ports: [${PORT}:80] cannot be parsed without interpolation`)
	document, _, err := Merge(t.Context(), []File{{Path: "stack.yml", Content: []byte("services: {a: {image: a, ports: [{published: '${PORT}', target: 80}]}}")}}, nil, true)
	require.NoError(t, err)
	require.Contains(t, string(document), "${PORT}")
}

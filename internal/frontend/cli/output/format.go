package output

import (
	"encoding/base64"
	"strconv"
	"strings"
	"time"

	"github.com/docker/go-units"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// Object is a JSON object.
type Object = apijson.Object

// NewArray returns messages as a JSON array.
func NewArray[M proto.Message](messages []M) []any {
	return lists.Map(messages, func(message M) any { return message })
}

// FormatKey returns key in unpadded URL-safe base64.
func FormatKey(key []byte) string { return base64.RawURLEncoding.EncodeToString(key) }

// FormatTime returns the time in UTC, in the format of RFC 3339.
func FormatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}

// FormatAge returns the elapsed time, such as "3 minutes ago".
func FormatAge(unixMilliseconds int64) string {
	return strings.ToLower(units.HumanDuration(time.Since(time.UnixMilli(unixMilliseconds)))) + " ago"
}

// FormatCPUs returns thousandths of a CPU as a decimal number of CPUs.
func FormatCPUs(millis uint32) string { return strconv.FormatFloat(float64(millis)/1000, 'f', -1, 64) }

// FormatMemory returns mebibytes with a binary unit.
func FormatMemory(mebibytes uint32) string { return units.BytesSize(float64(mebibytes) * units.MiB) }

// FormatLabels returns labels as KEY=VALUE, separated by commas.
func FormatLabels(labels []*api.Label) string {
	return lists.Join(labels, func(label *api.Label) string { return label.Key + "=" + label.Value })
}

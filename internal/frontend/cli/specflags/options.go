package specflags

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"strings"
)

// optionSynonyms maps the other spellings of an option, as in --mount src=data, to its name.
var optionSynonyms = map[string]string{"src": "source", "dst": "target", "destination": "target", "ro": "readonly"}

// splitOptions splits the value of a flag as Docker's parsers do. They report the error of a malformed one.
func splitOptions(text string) []string {
	options, _ := csv.NewReader(strings.NewReader(text)).Read()
	return options
}

// getOptionKey returns what option, KEY[=VALUE], sets. For volume-opt=KEY=VALUE, that includes the second key.
func getOptionKey(option string) string {
	key, value, _ := strings.Cut(option, "=")
	if key = strings.ToLower(strings.TrimSpace(key)); key == "volume-opt" {
		return key + "=" + getEnvironmentKey(value)
	}
	return cmp.Or(optionSynonyms[key], key)
}

// checkRepeatedOptions fails if text gives one option two values, of which Docker's parsers would keep the last.
func checkRepeatedOptions(text string) error {
	valuesByKey := map[string]string{}
	for _, option := range splitOptions(text) {
		key := getOptionKey(option)
		_, value, _ := strings.Cut(option, "=")
		if earlier, found := valuesByKey[key]; found && earlier != value && key != "alias" {
			return fmt.Errorf("the option %q is given twice with different values: remove one", key)
		}
		valuesByKey[key] = value
	}
	return nil
}

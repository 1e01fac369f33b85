package nftables

import (
	"regexp"
	"strconv"
	"strings"
)

// object is a set, a map or a chain.
type object struct{ kind, name string }

var objectPattern = regexp.MustCompile(`^\t?(set|map|chain) (\S+) \{`)

// parseObjects returns the objects that text declares. text is a listing, or the body of a table.
func parseObjects(text string) (objects []object) {
	for line := range strings.Lines(text) {
		if match := objectPattern.FindStringSubmatch(line); match != nil {
			objects = append(objects, object{match[1], match[2]})
		}
	}
	return objects
}

// parseElements returns the value of each element in the listing of a table, except for those that packets add.
func parseElements(listing string) map[Element]string {
	elements := map[Element]string{}
	for block := range strings.SplitSeq(listing, "\n\t}\n") {
		declaration, list, hasElements := strings.Cut(block, "\n\t\telements = {")
		objects := parseObjects(declaration)
		if !hasElements || len(objects) != 1 || strings.Contains(declaration, "\n\t\ttimeout ") {
			continue
		}
		for text := range strings.SplitSeq(strings.TrimSuffix(list, "}"), ",") {
			key, value, _ := strings.Cut(normalizeElement(text), " : ")
			elements[Element{objects[0].name, key}] = value
		}
	}
	return elements
}

// normalizeElement returns text with single spaces and decimal numbers.
func normalizeElement(text string) string {
	words := strings.Fields(text)
	for index, word := range words {
		if digits, isHexadecimal := strings.CutPrefix(word, "0x"); isHexadecimal {
			if number, err := strconv.ParseUint(digits, 16, 64); err == nil {
				words[index] = strconv.FormatUint(number, 10)
			}
		}
	}
	return strings.Join(words, " ")
}

package compose

import (
	"regexp"
	"strings"

	"github.com/compose-spec/compose-go/v2/template"
)

// referencePattern matches the start of $NAME, ${NAME} and ${NAME OPERATOR WORD}. In the last form, it ends with the operator.
var referencePattern = regexp.MustCompile(`^\$(?:([A-Za-z_]\w*)|\{([A-Za-z_]\w*)(\}|:?[-+?]))`)

// interpolate replaces the variables in text by the rules of the Compose specification. It calls reportUnset for each
// variable that is unset and has no default.
//
// It replaces the library's function, which does not balance adjacent braces, as in ${A:-{}}, and refuses a default
// with two lines.
func interpolate(text string, lookUp template.Mapping, reportUnset func(name string)) (string, error) {
	var result strings.Builder
	for rest := text; ; {
		index := strings.IndexByte(rest, '$')
		if index < 0 {
			return result.String() + rest, nil
		}
		result.WriteString(rest[:index])
		rest = rest[index:]
		match := referencePattern.FindStringSubmatch(rest)
		if match == nil {
			if strings.HasPrefix(rest, "${") {
				return "", &template.InvalidTemplateError{Template: text}
			}
			result.WriteByte('$')
			rest = strings.TrimPrefix(rest[1:], "$")
			continue
		}
		reference := variableReference{name: match[1] + match[2], operator: strings.TrimSuffix(match[3], "}")}
		if rest = rest[len(match[0]):]; reference.operator != "" {
			end := findClosingBrace(rest)
			if end < 0 || strings.Count(rest[:end], "${") > maxNestedVariables {
				return "", &template.InvalidTemplateError{Template: text}
			}
			reference.word, rest = rest[:end], rest[end+1:]
		}
		value, err := reference.resolve(lookUp, reportUnset)
		if err != nil {
			return "", err
		}
		result.WriteString(value)
	}
}

// findClosingBrace returns the index of the brace that closes one before text, or -1. If the braces do not balance, as
// in ${A:-{}, the result is unambiguous only if text has one closing brace.
func findClosingBrace(text string) int {
	depth := 0
	for index := range len(text) {
		switch text[index] {
		case '{':
			depth++
		case '}':
			if depth--; depth < 0 {
				return index
			}
		}
	}
	if strings.Count(text, "}") == 1 {
		return strings.IndexByte(text, '}')
	}
	return -1
}

// variableReference is ${NAME OPERATOR WORD}. The operator and the word may be empty.
type variableReference struct{ name, operator, word string }

func (r variableReference) resolve(lookUp template.Mapping, reportUnset func(name string)) (string, error) {
	value, isSet := lookUp(r.name)
	operator, requiresValue := strings.CutPrefix(r.operator, ":")
	isPresent := isSet && (value != "" || !requiresValue)
	switch {
	case operator == "" && !isSet:
		reportUnset(r.name)
	case operator == "-" && !isPresent, operator == "+" && isPresent:
		return interpolate(r.word, lookUp, reportUnset)
	case operator == "?" && !isPresent:
		reason, err := interpolate(r.word, lookUp, reportUnset)
		if err != nil {
			return "", err
		}
		return "", &template.MissingRequiredError{Variable: r.name, Reason: reason}
	}
	return value, nil
}

// escapeVariables returns the text that interpolate turns into value.
func escapeVariables(value string) string { return strings.ReplaceAll(value, "$", "$$") }

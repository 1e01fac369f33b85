package spec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

const (
	hostnameAttribute = "node.hostname"
	regionAttribute   = "node.region"
	roleAttribute     = "node.role"
	systemAttribute   = "node.platform.os"
	labelPrefix       = "node.labels."
	// valueSeparator cannot occur in an attribute, so the terms of one attribute are adjacent in sorted order.
	valueSeparator = "\x00"
)

// Term is a property that a worker has or lacks: an attribute with a given value, an attribute with any value,
// or a reserved host port. The scheduler keeps the set of workers of each term.
type Term = string

// GetValuePrefix returns the prefix of the terms for the values of attribute. The attribute itself is the term of
// the workers that have any value.
func GetValuePrefix(attribute string) string { return attribute + valueSeparator }

// makeTerm folds the case of value, because Swarm's constraints do.
func makeTerm(attribute, value string) Term {
	return GetValuePrefix(attribute) + stable.ToLower(value)
}

// ListWorkerTerms returns the sorted terms of a worker's attributes.
func ListWorkerTerms(worker *api.WorkerSpec) []Term {
	terms := []Term{makeTerm(hostnameAttribute, worker.GetName())}
	if worker.GetRegion() != "" {
		terms = append(terms, regionAttribute, makeTerm(regionAttribute, worker.GetRegion()))
	}
	for _, label := range worker.GetLabels() {
		terms = append(terms, labelPrefix+label.GetKey(), makeTerm(labelPrefix+label.GetKey(), label.GetValue()))
	}
	if worker.GetRuntime() == api.Runtime_RUNTIME_CONTAINER {
		terms = append(terms, ContainerTerm)
	}
	if worker.GetGpus() > 0 {
		terms = append(terms, gpuTerm)
	}
	if worker.GetArchitecture() != "" {
		terms = append(terms, architectureAttribute, makeTerm(architectureAttribute, worker.GetArchitecture()))
	}
	slices.Sort(terms)
	return terms
}

// ListPortTerms returns the terms of the host ports that a task reserves, in the form 80/tcp.
func ListPortTerms(task *api.TaskSpec) (terms []Term) {
	for _, port := range task.GetPorts() {
		if port.GetPublished() != 0 {
			terms = append(terms, formatPort(port.GetPublished(), port))
		}
	}
	return terms
}

// formatPort returns number with the protocol of port.
func formatPort(number uint32, port *api.Port) string {
	return fmt.Sprintf("%d/%s", number, cmp.Or(port.GetProtocol(), "tcp"))
}

// Constraint requires that a worker has a term, or that it lacks it.
type Constraint struct {
	Term    Term
	Negated bool
	// Expression is the constraint as the operator wrote it.
	Expression string
}

// Placement is a parsed api.Placement.
type Placement struct {
	Constraints []Constraint
	// Spread lists the attributes to spread over, outermost first. Workers are always the innermost level.
	Spread []string
}

// Admits reports whether a worker with the sorted terms satisfies all constraints.
func (p *Placement) Admits(terms []Term) bool {
	for _, constraint := range p.Constraints {
		if _, found := slices.BinarySearch(terms, constraint.Term); found == constraint.Negated {
			return false
		}
	}
	return true
}

// ParsePlacement validates and parses placement, which may be nil.
func ParsePlacement(placement *api.Placement) (Placement, error) {
	return parsePlacement(placement, parseAttribute)
}

// attributeParser returns the canonical name of the attribute in text. The known ones depend on the feature level.
type attributeParser func(text string) (string, error)

func parsePlacement(placement *api.Placement, parseAttribute attributeParser) (Placement, error) {
	var parsed Placement
	if err := cmp.Or(
		checkCount("placement constraints", len(placement.GetConstraints()), maxConstraintCount),
		checkCount("spread preferences", len(placement.GetSpread()), maxSpreadCount),
		checkImagePlatforms(placement.GetImagePlatforms()),
	); err != nil {
		return parsed, err
	}
	for _, expression := range placement.GetConstraints() {
		if err := parsed.addConstraint(expression, parseAttribute); err != nil {
			return parsed, fmt.Errorf("constraint %s: %w", Quote(expression), err)
		}
	}
	if len(placement.GetSpread()) == 0 {
		parsed.Spread = []string{regionAttribute}
	}
	for _, text := range placement.GetSpread() {
		attribute, err := parseAttribute(text)
		if err != nil {
			return parsed, fmt.Errorf("spread preference: %w", err)
		}
		if attribute == hostnameAttribute {
			break
		}
		parsed.Spread = append(parsed.Spread, attribute)
	}
	return parsed, nil
}

// ListMissingConstraints returns the expressions of those of required that present does not have in any spelling.
func ListMissingConstraints(present, required []Constraint) (missing []string) {
	for _, constraint := range required {
		if !slices.ContainsFunc(present, func(other Constraint) bool {
			return other.Term == constraint.Term && other.Negated == constraint.Negated
		}) {
			missing = append(missing, constraint.Expression)
		}
	}
	return missing
}

// AddConstraints adds those of expressions, which are valid, that service lacks.
func AddConstraints(service *api.ServiceSpec, expressions []string) {
	required, _ := ParsePlacement(&api.Placement{Constraints: expressions})
	present, _ := ParsePlacement(service.Placement)
	if missing := ListMissingConstraints(present.Constraints, required.Constraints); len(missing) > 0 {
		service.Placement = cmp.Or(service.Placement, &api.Placement{})
		service.Placement.Constraints = append(service.Placement.Constraints, missing...)
	}
}

func (p *Placement) addConstraint(expression string, parseAttribute attributeParser) error {
	if err := checkLine("the expression", expression, maxLabelKeyLength+maxLabelValueLength); err != nil {
		return err
	}
	position := strings.IndexAny(expression, "=!")
	if position < 0 || !strings.HasPrefix(expression[position+1:], "=") {
		return fmt.Errorf("expected ATTRIBUTE==VALUE or ATTRIBUTE!=VALUE, such as %sdisk==ssd", labelPrefix)
	}
	attribute, err := parseAttribute(expression[:position])
	if err != nil {
		return err
	}
	negated, value := expression[position] == '!', stable.TrimSpace(expression[position+2:])
	if value == "" || strings.ContainsAny(value[:1], `="'`) {
		return fmt.Errorf("expected a value without quotes after %s", expression[position:position+2])
	}
	switch attribute {
	case roleAttribute:
		return checkRole(stable.ToLower(value), negated)
	case architectureAttribute:
		value = normalizeArchitecture(value)
		if err := checkArchitecture(value); err != nil {
			return err
		}
	case systemAttribute:
		if stable.EqualFoldASCII(value, "linux") == negated {
			return errors.New("every worker runs Linux")
		}
		return nil
	}
	p.Constraints = append(p.Constraints, Constraint{Term: makeTerm(attribute, value), Negated: negated, Expression: expression})
	return nil
}

// checkRole accepts the role constraints that every worker satisfies.
func checkRole(role string, negated bool) error {
	if role != "worker" && role != "manager" {
		return fmt.Errorf("unknown role %s, expected worker", Quote(role))
	}
	if (role == "manager") != negated {
		return fmt.Errorf("managers run no tasks, so that a task cannot take over a manager; label a worker "+
			"(quorate node update --label-add role=control NAME) and use %srole==control", labelPrefix)
	}
	return nil
}

func parseAttribute(text string) (string, error) {
	if stable.EqualFoldASCII(stable.TrimSpace(text), architectureAttribute) {
		return architectureAttribute, nil
	}
	return parseLevel4Attribute(text)
}

func parseLevel4Attribute(text string) (string, error) {
	text = stable.TrimSpace(text)
	if len(text) > len(labelPrefix) && stable.EqualFoldASCII(text[:len(labelPrefix)], labelPrefix) {
		return labelPrefix + text[len(labelPrefix):], checkLabelKey(text[len(labelPrefix):])
	}
	switch attribute := stable.ToLower(text); attribute {
	case hostnameAttribute, "node.name", "node.id":
		return hostnameAttribute, nil
	case regionAttribute, roleAttribute, systemAttribute:
		return attribute, nil
	}
	return "", fmt.Errorf("unknown attribute %s; use %s, %s, or a worker label as %sKEY",
		Quote(text), hostnameAttribute, regionAttribute, labelPrefix)
}

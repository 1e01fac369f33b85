package model

import (
	"fmt"
	"slices"
	"strings"
)

// Property names a checked property.
type Property string

// The properties. A state is quiescent if the Byzantine manager has fallen silent, every message between honest
// managers has arrived, and none of them owes a step. Steps only add to the state, so every fair run reaches one.
const (
	// Agreement means that all blocks for which anyone can assemble a commit certificate are on one chain.
	Agreement Property = "agreement"
	// Progress means that in a quiescent state some honest manager has left the last view.
	Progress Property = "progress"
	// Continuation means that in a quiescent state all honest managers have left the last view, and hold the
	// certificates and blocks that justify a proposal in the next one.
	Continuation Property = "continuation"
	// TimelyCommit means that in a quiescent state the last view has a commit certificate of honest votes, if its leader
	// is honest and no honest manager voted to skip it.
	TimelyCommit Property = "timely commit"
)

// AllProperties lists every Property.
var AllProperties = []Property{Agreement, Progress, Continuation, TimelyCommit}

// Config selects one finite instance of the model.
type Config struct {
	Variant Variant
	// Views is the last view in which managers sign, from 1 to MaxViews.
	Views int
	// Byzantine is the index of the Byzantine manager. The leader of view v has index v mod 4.
	Byzantine int
	// LateVotes also permits a block vote in any past view in which the manager has not voted.
	LateVotes bool
}

// Violation is a shortest run that violates Property.
type Violation struct {
	Property Property
	Trace    []string
}

func (v *Violation) String() string {
	return fmt.Sprintf("%s is violated by:\n\t%s", v.Property, strings.Join(v.Trace, "\n\t"))
}

// Check visits every reachable state of config, breadth first. It stops at the first violation of one of properties.
func Check(config Config, properties ...Property) (stateCount int, violation *Violation) {
	type node struct {
		key         stateKey
		predecessor uint32
	}
	active := rules{Config: config, byzantineActive: true}
	initial := state{currentViews: [managerCount]uint8{1, 1, 1, 1}}
	nodes := []node{{key: initial.encodeKey()}}
	visited := map[stateKey]struct{}{nodes[0].key: {}}
	for queue, index := []state{initial}, uint32(0); len(queue) > 0; queue, index = queue[1:], index+1 {
		for _, property := range config.listViolations(queue[0]) {
			if slices.Contains(properties, property) {
				var path []stateKey
				for ; index > 0; index = nodes[index].predecessor {
					path = append(path, nodes[index].key)
				}
				slices.Reverse(path)
				return len(nodes), &Violation{property, active.describePath(initial, path)}
			}
		}
		active.forEachSuccessor(queue[0], func(_ step, next state, key stateKey) {
			if _, found := visited[key]; !found {
				visited[key] = struct{}{}
				nodes, queue = append(nodes, node{key, index}), append(queue, next)
			}
		})
	}
	return len(nodes), nil
}

func (r rules) forEachSuccessor(s state, visit func(step, state, stateKey)) {
	r.forEachStep(s, func(step step, next state) {
		r.normalizeState(&next)
		visit(step, next, next.encodeKey())
	})
}

func (r rules) describePath(s state, path []stateKey) []string {
	trace := make([]string, len(path))
	for index, expected := range path {
		r.forEachSuccessor(s, func(step step, next state, key stateKey) {
			if key == expected {
				trace[index], s = step.String(), next
			}
		})
	}
	return trace
}

func (c Config) listViolations(s state) (violated []Property) {
	if !(rules{Config: c, byzantineActive: true}).hasAgreement(&s) {
		violated = append(violated, Agreement)
	}
	silent, isQuiescent := rules{Config: c}, true
	silent.forEachStep(s, func(step, state) { isQuiescent = false })
	if !isQuiescent {
		return violated
	}
	finishedCount, isJustified := 0, false
	for _, view := range s.currentViews {
		if int(view) > c.Views {
			finishedCount++
		}
	}
	silent.forEachParent(s, c.Views+1, func(state, blockID) { isJustified = true })
	if finishedCount == 0 {
		violated = append(violated, Progress)
	}
	if finishedCount < managerCount-1 || !isJustified {
		violated = append(violated, Continuation)
	}
	isTimely := getLeader(c.Views) != c.Byzantine && silent.countVotes(&s, c.Views, skipVote) == 0
	if isTimely && !silent.hasCommit(&s, newBlockID(c.Views, 0)) {
		violated = append(violated, TimelyCommit)
	}
	return violated
}

func (r rules) hasAgreement(s *state) bool {
	previous := genesis
	for block := newBlockID(1, 0); block.getView() <= r.Views; block++ {
		if s.getParent(block) != noBlock && r.hasCommit(s, block) {
			if !s.isAncestor(previous, block) {
				return false
			}
			previous = block
		}
	}
	return true
}

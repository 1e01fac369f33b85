// Package nftables keeps one nftables table in the kernel. The table has fixed rules, and sets whose elements change,
// so an update costs in proportion to the elements that differ.
package nftables

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/samber/lo"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// Element identifies an element of a set or a map, as nft lists it, but with decimal numbers.
type Element struct{ Set, Key string }

// Table is a table of the family ip. It is not safe for concurrent use.
type Table struct {
	name      string
	namespace namespace.Namespace
	// isShared is set if other programs have tables in the namespace.
	isShared bool

	rules string
	// elements holds the value of each element, which is empty in a set. changes holds the same for the elements that
	// have changed since the last write, as the kernel has them, with nil for an absent one.
	elements map[Element]string
	changes  map[Element]*string
	// isWritten is set while the kernel has rules, and elements except for changes.
	isWritten bool
	// generation is the kernel's count of transactions in the namespace, when the table was last known to be intact.
	generation uint32
	// listing is how nft printed a shared table at that time.
	listing string
}

// NewTable returns a table that has not been written.
func NewTable(name string, isShared bool) *Table {
	return &Table{name: name, isShared: isShared, elements: map[Element]string{}, changes: map[Element]*string{}}
}

// SetNamespace selects the namespace to which the next Write adds the table.
func (t *Table) SetNamespace(n namespace.Namespace) { t.namespace, t.isWritten = n, false }

// SetRules replaces the body of the table, which must declare every set and the policy of every base chain. A set needs
// a new name if its type changes, because old kernels ignore the declaration of an existing set.
func (t *Table) SetRules(rules string) {
	if rules != t.rules {
		t.rules, t.isWritten = rules, false
	}
}

// SetElement adds or changes an element. A nil value deletes it.
func (t *Table) SetElement(element Element, value *string) {
	if _, isChanged := t.changes[element]; !isChanged {
		t.changes[element] = nil
		if written, exists := t.elements[element]; exists {
			t.changes[element] = &written
		}
	}
	if value == nil {
		delete(t.elements, element)
	} else {
		t.elements[element] = *value
	}
}

// Write applies all changes in one transaction. It reports whether it has written the rules too.
func (t *Table) Write(ctx context.Context) (isReplaced bool, err error) {
	if t.isWritten {
		script := t.formatChanges()
		if script == "" {
			return false, nil
		}
		// This fails if something else has changed the table.
		if t.Check(ctx) && t.runTransaction(ctx, script) == nil {
			return false, nil
		}
	}
	// A transaction is not atomic for a packet in flight, which can find a new chain or set still empty, and then the
	// deleted one already empty. So the table is deleted only if it cannot be updated in place.
	if t.updateInPlace(ctx) == nil {
		return true, nil
	}
	if err := t.namespace.Run(t.recordGeneration); err != nil {
		return true, err
	}
	return true, t.runTransaction(ctx, formatDeletion(t.name)+t.formatDeclaration()+t.formatDifference(nil))
}

// updateInPlace replaces the rules of the kernel's table, and keeps each chain, set and element that is still needed.
func (t *Table) updateInPlace(ctx context.Context) error {
	var listing string
	err := t.namespace.Run(func() (err error) {
		if err = t.recordGeneration(); err == nil {
			listing, err = t.listTable(ctx)
		}
		return err
	})
	if err != nil {
		return err
	}
	existing, declared := parseObjects(listing), parseObjects(t.rules)
	script := fmt.Sprintf("flush table ip %s\n", t.name) + t.formatDeclaration() + t.formatDifference(parseElements(listing))
	// nft lists sets before the chains to which they can refer.
	for _, obsolete := range lo.Without(existing, declared...) {
		script += fmt.Sprintf("delete %s ip %s %s\n", obsolete.kind, t.name, obsolete.name)
	}
	return t.runTransaction(ctx, script)
}

// listTable acts on the caller's namespace.
func (t *Table) listTable(ctx context.Context) (string, error) {
	return RunProgram(ctx, "", "nft", "list", "table", "ip", t.name)
}

func (t *Table) formatDeclaration() string {
	return fmt.Sprintf("table ip %s {\n%s}\n", t.name, t.rules)
}

// formatDifference returns the commands that turn the elements in existing into those of t.
func (t *Table) formatDifference(existing map[Element]string) string {
	clear(t.changes)
	for element := range t.elements {
		t.changes[element] = nil
	}
	for element, value := range existing {
		t.changes[element] = &value
	}
	return t.formatChanges()
}

func (t *Table) formatChanges() string {
	deletions, additions := map[string][]string{}, map[string][]string{}
	for element, written := range t.changes {
		value, exists := t.elements[element]
		if exists && written != nil && *written == value {
			continue
		}
		if written != nil {
			deletions[element.Set] = append(deletions[element.Set], element.Key)
		}
		if exists {
			additions[element.Set] = append(additions[element.Set], formatElement(element, value))
		}
	}
	// A cleared map would keep the size of the largest update, and so would the cost of an iteration.
	t.changes = map[Element]*string{}
	return t.formatCommands("delete", deletions) + t.formatCommands("add", additions)
}

func formatElement(element Element, value string) string {
	if value == "" {
		return element.Key
	}
	return element.Key + " : " + value
}

func (t *Table) formatCommands(verb string, elementsBySet map[string][]string) string {
	var script strings.Builder
	for set, elements := range elementsBySet {
		fmt.Fprintf(&script, "%s element ip %s %s { %s }\n", verb, t.name, set, strings.Join(elements, ", "))
	}
	return script.String()
}

func formatDeletion(name string) string {
	return fmt.Sprintf("add table ip %[1]s\ndelete table ip %[1]s\n", name)
}

// recordGeneration acts on the caller's namespace.
func (t *Table) recordGeneration() (err error) {
	t.generation, err = readGeneration()
	return err
}

// runTransaction runs script, which was derived from the table at t.generation or later. If another transaction has
// changed the table since that generation, the next Check fails.
func (t *Table) runTransaction(ctx context.Context, script string) error {
	t.isWritten = false
	return t.namespace.Run(func() error {
		_, err := RunProgram(ctx, script, "nft", "-f", "-")
		if t.generation++; err == nil && t.isShared {
			t.listing, err = t.listTable(ctx)
			// The listing may show another transaction's change. Most are of other tables, and if each caused a rewrite, the
			// workers of one machine would keep each other rewriting.
			if generation, _ := readGeneration(); generation != t.generation && t.formatDifference(parseElements(t.listing)) != "" {
				t.listing = ""
			}
		}
		t.isWritten = err == nil
		return err
	})
}

// Check reports whether the kernel still has the table as it was written. If not, the next Write replaces it.
func (t *Table) Check(ctx context.Context) bool {
	if !t.isWritten {
		return false
	}
	t.isWritten = nil == t.namespace.Run(func() error {
		generation, err := readGeneration()
		if err != nil || generation == t.generation {
			return err
		}
		t.generation = generation
		if !t.isShared {
			return errChanged
		}
		listing, err := t.listTable(ctx)
		if err == nil && listing != t.listing {
			return errChanged
		}
		return err
	})
	return t.isWritten
}

var errChanged = errors.New("the table has been changed")

// ListSet returns how nft prints a set, whose elements may have been added by packets.
func (t *Table) ListSet(ctx context.Context, set string) (string, error) {
	return t.listObject(ctx, object{"set", set})
}

// ListMap is ListSet for a map.
func (t *Table) ListMap(ctx context.Context, name string) (string, error) {
	return t.listObject(ctx, object{"map", name})
}

func (t *Table) listObject(ctx context.Context, listed object) (listing string, _ error) {
	err := t.namespace.Run(func() (err error) {
		listing, err = RunProgram(ctx, "", "nft", "list", listed.kind, "ip", t.name, listed.name)
		return err
	})
	return listing, err
}

// DeleteTable removes a table, if it exists, from the caller's namespace.
func DeleteTable(ctx context.Context, name string) error {
	_, err := RunProgram(ctx, formatDeletion(name), "nft", "-f", "-")
	return err
}

func readGeneration() (uint32, error) {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_NFTABLES<<8|unix.NFT_MSG_GETGEN, 0)
	request.AddData(&nl.Nfgenmsg{Version: unix.NFNETLINK_V0})
	responses, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if err != nil {
		return 0, fmt.Errorf("read the generation of nftables: %w", err)
	}
	for _, response := range responses {
		attributes, _ := nl.ParseRouteAttr(response[nl.SizeofNfgenmsg:])
		for _, attribute := range attributes {
			if attribute.Attr.Type == unix.NFTA_GEN_ID {
				return binary.BigEndian.Uint32(attribute.Value), nil
			}
		}
	}
	return 0, errors.New("the kernel has sent no generation of nftables")
}

// RunProgram returns the standard output of a program. Its error includes the first line of the standard error.
func RunProgram(ctx context.Context, input, name string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		firstLine, _, _ := strings.Cut(errorOutput.String(), "\n")
		return "", fmt.Errorf("%s: %w: %.200s", name, err, firstLine)
	}
	return string(output), nil
}

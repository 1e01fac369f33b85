package state

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/samber/lo"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/internal/state/bitmap"
)

// transientFields names the fields in which a state may differ from its reloaded snapshot, as TYPE.FIELD. No decision may depend on
// them. Every other field is compared, so a new index is covered without a change here.
var transientFields = map[string]bool{
	// Marks of copy-on-write.
	"Store.owner": true, "Service.owner": true, "Worker.owner": true, "Worker.changedIn": true, "VolumeStore.owner": true, "VolumeCopy.owner": true,
	// The work and the inputs of the last block.
	"Store.Block": true, "Store.Log": true, "Orchestrator.scanCost": true, "Orchestrator.reportLagMs": true, "workerController.reportLagMs": true,
	// Caches and hints, which only save work or shorten proofs.
	"State.nextExpiryMs": true, "Store.nameHints": true, "Store.Satisfiable": true, "slotIDCache.entries": true, "Node.height": true,
	// The revision of any present or past member of a wait group.
	"waitEntry.revision": true,
	// The layout of these depends on the order of the writes. listUnorderedContent, the directory or the snapshot's bytes cover their content.
	"workerSets.workerLoads": true, "Service.Uses": true, "Service.inlineUses": true, "queues.rankCounts": true, "sessionStore.index": true, "stream.tail": true,
	"publication.entries": true,
}

// unorderedElements maps the types whose slices are in no particular order to the fields that identify an element.
var unorderedElements = map[string][]string{"attachmentSet": {"attachments"}, "SlotReservation": {"ServiceID", "Slot"}}

type comparableMessage interface {
	proto.Message
	EqualMessageVT(proto.Message) bool
}

// stateComparer compares all fields of two values, unexported ones included. It compares a container by its elements.
type stateComparer struct{ visited map[[2]unsafe.Pointer]bool }

// findStateDifference returns the path and the values of the first difference between two states, or "".
func findStateDifference(written, loaded *State) string {
	comparer := stateComparer{map[[2]unsafe.Pointer]bool{}}
	return cmp.Or(comparer.compareValues(reflect.ValueOf(written), reflect.ValueOf(loaded)),
		comparer.compareValues(reflect.ValueOf(listUnorderedContent(written)), reflect.ValueOf(listUnorderedContent(loaded))))
}

// listUnorderedContent describes the content of the fields whose layout depends on the order of the writes.
func listUnorderedContent(s *State) (lines []string) {
	fleet := s.getStore()
	for index := range fleet.Workers.Ascend(0) {
		word, position := index/bitmap.WordSize, index%bitmap.WordSize
		lines = append(lines, fmt.Sprint("load of worker ", index, fleet.WorkerSets.GetTaskCounts(word).Get(position), fleet.WorkerSets.GetLoadLevel(word)))
	}
	for index, service := range fleet.Services.Ascend(0) {
		for _, use := range service.Uses {
			counts := reflect.ValueOf(use)
			lines = append(lines, fmt.Sprint("use of service ", index, use.Template.Hash, counts.FieldByName("assigned"), counts.FieldByName("running")))
		}
	}
	// The count of the first rank has no meaning.
	rankCounts := reflect.ValueOf(&fleet.Queues).Elem().FieldByName("rankCounts")
	for rank := 1; rank < rankCounts.Len(); rank++ {
		lines = append(lines, fmt.Sprint("backlog of rank ", rank, rankCounts.Index(rank)))
	}
	slices.Sort(lines)
	return lines
}

func (c stateComparer) compareValues(first, second reflect.Value) string {
	switch first.Kind() {
	case reflect.Pointer, reflect.Interface:
		return c.compareReferences(first, second)
	case reflect.Struct:
		return c.compareStructs(makeAddressable(first), makeAddressable(second))
	case reflect.Slice, reflect.Array:
		if first.Len() != second.Len() {
			return fmt.Sprintf(" has the lengths %d and %d", first.Len(), second.Len())
		}
		if keyFields := unorderedElements[first.Type().Elem().Name()]; keyFields != nil {
			first, second = sortByFields(first, keyFields), sortByFields(second, keyFields)
		}
		for index := range first.Len() {
			if difference := c.compareValues(first.Index(index), second.Index(index)); difference != "" {
				return fmt.Sprintf("[%d]%s", index, difference)
			}
		}
	case reflect.Map:
		if first.Len()+second.Len() > 0 && !reflect.DeepEqual(first.Interface(), second.Interface()) {
			return fmt.Sprintf(" is %v and %v", first, second)
		}
	default:
		if !first.Equal(second) {
			return fmt.Sprintf(" is %#v and %#v", first, second)
		}
	}
	return ""
}

func (c stateComparer) compareReferences(first, second reflect.Value) string {
	if first.IsNil() || second.IsNil() {
		if first.IsNil() != second.IsNil() {
			return fmt.Sprintf(" is %.300v and %.300v", fmt.Sprint(first), fmt.Sprint(second))
		}
		return ""
	}
	if first.Kind() == reflect.Pointer {
		pair := [2]unsafe.Pointer{first.UnsafePointer(), second.UnsafePointer()}
		if pair[0] == pair[1] || c.visited[pair] {
			return ""
		}
		c.visited[pair] = true
	}
	// A struct that embeds a message has its methods, and further fields.
	if message, isMessage := first.Interface().(comparableMessage); isMessage && reflect.TypeOf(message.ProtoReflect().Interface()) == first.Type() {
		if !message.EqualMessageVT(second.Interface().(proto.Message)) {
			return fmt.Sprintf(" is {%v} and {%v}", first, second)
		}
		return ""
	}
	return c.compareValues(first.Elem(), second.Elem())
}

func (c stateComparer) compareStructs(first, second reflect.Value) string {
	layout := getStructLayout(first.Type())
	if layout.listElements != nil {
		firstElements, secondElements := layout.listElements(first.Addr()), layout.listElements(second.Addr())
		for index := range min(len(firstElements), len(secondElements)) {
			if difference := c.compareValues(firstElements[index], secondElements[index]); difference != "" {
				return fmt.Sprintf("[%d]%s", index, difference)
			}
		}
		if len(firstElements) != len(secondElements) {
			return fmt.Sprintf(" has the keys and values %.300v and %.300v", fmt.Sprint(firstElements), fmt.Sprint(secondElements))
		}
	}
	for _, field := range layout.fields {
		getField := func(parent reflect.Value) reflect.Value {
			return reflect.NewAt(field.Type, unsafe.Add(parent.Addr().UnsafePointer(), field.Offset)).Elem()
		}
		if difference := c.compareValues(getField(first), getField(second)); difference != "" {
			return "." + field.Name + difference
		}
	}
	return ""
}

// sortByFields returns a sorted copy of a slice of structs.
func sortByFields(unordered reflect.Value, keyFields []string) reflect.Value {
	sorted := reflect.AppendSlice(reflect.Zero(unordered.Type()), unordered)
	formatKey := func(index int) string {
		return fmt.Sprint(lo.Map(keyFields, func(name string, _ int) string { return fmt.Sprint(sorted.Index(index).FieldByName(name)) }))
	}
	sort.Slice(sorted.Interface(), func(first, second int) bool { return formatKey(first) < formatKey(second) })
	return sorted
}

func makeAddressable(value reflect.Value) reflect.Value {
	if value.CanAddr() {
		return value
	}
	copied := reflect.New(value.Type()).Elem()
	copied.Set(value)
	return copied
}

// structLayout has either the compared fields of a struct or, for a container, the function that lists its keys and values.
type structLayout struct {
	fields       []reflect.StructField
	listElements func(container reflect.Value) []reflect.Value
}

var structLayouts sync.Map

func getStructLayout(structType reflect.Type) *structLayout {
	if layout, found := structLayouts.Load(structType); found {
		return layout.(*structLayout)
	}
	layout := &structLayout{listElements: findElementLister(structType)}
	for index := 0; index < structType.NumField() && layout.listElements == nil; index++ {
		if field := structType.Field(index); !transientFields[structType.Name()+"."+field.Name] {
			layout.fields = append(layout.fields, field)
		}
	}
	structLayouts.Store(structType, layout)
	return layout
}

// findElementLister returns nil unless structType is a container, whose representation depends on the order of its writes.
func findElementLister(structType reflect.Type) func(reflect.Value) []reflect.Value {
	if structType == reflect.TypeFor[bitmap.Counters]() {
		return func(container reflect.Value) (elements []reflect.Value) {
			counters := container.Interface().(*bitmap.Counters)
			for member := range counters.AppendMembers(nil).All() {
				elements = append(elements, reflect.ValueOf(member), reflect.ValueOf(counters.Get(member)))
			}
			return elements
		}
	}
	for _, name := range []string{"All", "Ascend", "List"} {
		if method, found := reflect.PointerTo(structType).MethodByName(name); found {
			return func(container reflect.Value) []reflect.Value { return callElementLister(method, container) }
		}
	}
	return nil
}

// callElementLister calls method with zero arguments. It returns a slice or an iterator.
func callElementLister(method reflect.Method, container reflect.Value) (elements []reflect.Value) {
	arguments := []reflect.Value{container}
	for index := 1; index < method.Type.NumIn(); index++ {
		arguments = append(arguments, reflect.Zero(method.Type.In(index)))
	}
	listed := method.Func.Call(arguments)[0]
	if listed.Kind() == reflect.Slice {
		return []reflect.Value{listed}
	}
	listed.Call([]reflect.Value{reflect.MakeFunc(listed.Type().In(0), func(yielded []reflect.Value) []reflect.Value {
		for _, value := range yielded {
			// An iterator may yield pointers to one buffer.
			if value.Kind() == reflect.Pointer && value.Type().Elem().Name() == "Slot" {
				value = makeAddressable(reflect.ValueOf(value.Elem().Interface()))
			}
			elements = append(elements, value)
		}
		return []reflect.Value{reflect.ValueOf(true)}
	})})
	return elements
}

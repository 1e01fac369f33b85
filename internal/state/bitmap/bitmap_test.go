package bitmap

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const memberLimit = 3000

func makeRandomSet(random *rand.Rand) (set Set, members map[uint32]bool) {
	members = map[uint32]bool{}
	for range random.IntN(1 << random.IntN(12)) {
		member, present := random.Uint32N(memberLimit), random.IntN(4) > 0
		set, members[member] = set.With(member, present), present
	}
	return set, members
}

func requireMembers(t *testing.T, set Set, isMember func(uint32) bool) {
	t.Helper()
	var expected []uint32
	for member := range uint32(memberLimit) {
		if isMember(member) {
			expected = append(expected, member)
		}
		if set.Has(member) != isMember(member) {
			t.Fatalf("Has(%d) is %t", member, set.Has(member))
		}
	}
	hasEmptyWord := slices.ContainsFunc(set, func(word Word) bool { return word.Bits == 0 })
	if actual := slices.Collect(set.All()); !slices.Equal(actual, expected) || set.Count() != len(expected) || hasEmptyWord {
		t.Fatalf("got %v, expected members %v", set, expected)
	}
}

func TestSetOperationsAgreeWithMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		a, inA := makeRandomSet(random)
		b, inB := makeRandomSet(random)
		requireMembers(t, a.Union(b), func(member uint32) bool { return inA[member] || inB[member] })
		requireMembers(t, AppendIntersection(nil, a, b), func(member uint32) bool { return inA[member] && inB[member] })
		requireMembers(t, AppendDifference(nil, a, b), func(member uint32) bool { return inA[member] && !inB[member] })
		requireMembers(t, a, func(member uint32) bool { return inA[member] })
	}
}

func TestCountersAgreeWithAnArrayAndLeaveTheirParentIntact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var counters Counters
	var expected [memberLimit]uint32
	for range 100 {
		parent, parentExpected := counters, expected
		counters = parent.Fork()
		for range 10 {
			member, value := random.Uint32N(memberLimit)/37*37, random.Uint32N(1<<random.IntN(10))
			counters.Add(member, int(value)-int(expected[member]))
			expected[member] = value
		}
		set, members := makeRandomSet(random)
		var sum uint32
		for member := range uint32(memberLimit) {
			if counters.Get(member) != expected[member] || parent.Get(member) != parentExpected[member] {
				t.Fatalf("counter %d is %d and %d in the parent", member, counters.Get(member), parent.Get(member))
			}
			if members[member] {
				sum += expected[member]
			}
		}
		if counters.Sum(set) != sum {
			t.Fatalf("the sum is %d, expected %d", counters.Sum(set), sum)
		}
		requireMembers(t, counters.AppendMembers(nil), func(member uint32) bool { return expected[member] > 0 })
	}
}

func TestSelectExtreme(t *testing.T) {
	planes := make(Planes, 3)
	for position, value := range []uint32{5, 2, 7, 2, 0, 5} {
		planes.Set(uint32(position), value)
	}
	if value, mask := planes.SelectExtreme(0b101111, false); value != 2 || mask != 0b001010 {
		t.Errorf("the lowest is %d at %b", value, mask)
	}
	if value, mask := planes.SelectExtreme(0b111011, true); value != 5 || mask != 0b100001 {
		t.Errorf("the highest is %d at %b", value, mask)
	}
}

func TestAddInPlaceAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Set
	members := map[uint32]bool{}
	for range 200 {
		member := random.Uint32N(memberLimit)
		set, members[member] = set.AddInPlace(member), true
		requireMembers(t, set, func(member uint32) bool { return members[member] })
	}
}

func TestRemoveInPlaceAgreesWithWith(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	expected, _ := makeRandomSet(random)
	actual, members := slices.Clone(expected), slices.Collect(expected.All())
	if len(members) <= WordSize {
		t.Fatalf("the set has only %d members", len(members))
	}
	for _, position := range random.Perm(len(members)) {
		expected, actual = expected.With(members[position], false), actual.RemoveInPlace(members[position])
		if !slices.Equal(expected, actual) {
			t.Fatalf("the set without %d is %v, expected %v", members[position], actual, expected)
		}
	}
}

func TestSelectAtLeastAgreesWithComparisons(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	for range 2000 {
		planes, mask, minimum := make(Planes, random.IntN(33)), random.Uint64(), random.Uint32()>>random.IntN(33)
		var expected uint64
		for position := range uint32(WordSize) {
			value := minimum + random.Uint32()>>random.IntN(33) - 1
			value &= uint32(uint64(1)<<len(planes) - 1)
			planes.Set(position, value)
			if value >= minimum {
				expected |= mask & (1 << position)
			}
		}
		if actual := planes.SelectAtLeast(mask, minimum); actual != expected {
			t.Fatalf("minimum %d selects %064b, expected %064b", minimum, actual, expected)
		}
	}
}

func TestArenaRemembersOnlyResultsOfTheSameOperands(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	var stableSets []Set
	for len(stableSets) < 4 {
		if set, _ := makeRandomSet(random); len(set) > minRememberedWords {
			// A prefix has the same address.
			stableSets = append(stableSets, set, set[:len(set)-1])
		}
	}
	var arena Arena
	for range 300 {
		arena.Trim()
		// Results become operands, and their addresses return after a reset.
		x := stableSets[random.IntN(len(stableSets))]
		for range 3 {
			y := stableSets[random.IntN(len(stableSets))]
			intersection, difference := arena.Intersect(x, y), arena.Subtract(x, y)
			if !slices.Equal(intersection, AppendIntersection(nil, x, y)) || !slices.Equal(difference, AppendDifference(nil, x, y)) {
				t.Fatalf("the arena combines %v and %v wrongly", x, y)
			}
			x = [...]Set{intersection, difference}[random.IntN(2)]
		}
	}
}

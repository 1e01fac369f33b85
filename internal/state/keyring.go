package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
)

// namedKey is a row with a unique name and a unique public key.
type namedKey interface {
	api.Message
	GetName() string
	GetKey() []byte
}

// keyring is a table by name with an index by key.
type keyring[V namedKey] struct {
	byName table.Table[string, V]
	byKey  table.Map[string, V]
}

func (k *keyring[V]) fork() keyring[V] {
	return keyring[V]{byName: k.byName.Fork(), byKey: k.byKey.Fork()}
}

// set adds row, or replaces the row that has the same name and key.
func (k *keyring[V]) set(row V) {
	k.byName.Set(row.GetName(), row)
	k.byKey.Set(string(row.GetKey()), row)
}

func (k *keyring[V]) delete(row V) {
	k.byName.Delete(row.GetName())
	k.byKey.Delete(string(row.GetKey()))
}

// listMatching returns the rows that satisfy predicate, in name order.
func (k *keyring[V]) listMatching(predicate func(V) bool) []V {
	var rows []V
	for _, row := range k.byName.All() {
		if predicate(row) {
			rows = append(rows, row)
		}
	}
	return rows
}

func (k *keyring[V]) rebuildIndex() {
	for _, row := range k.byName.All() {
		k.byKey.Set(string(row.GetKey()), row)
	}
}

package state

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
)

// No budget delays the revocation of a key. These indexes therefore keep its work independent of the number of other keys.

// operatorKeyring is the keyring of the operators, with the counts that protect the approval threshold.
type operatorKeyring struct {
	keyring[*api.Operator]
	administratorCount, permanentAdministratorCount int
}

func (k *operatorKeyring) fork() operatorKeyring {
	return operatorKeyring{k.keyring.fork(), k.administratorCount, k.permanentAdministratorCount}
}

func (k *operatorKeyring) countOperator(operator *api.Operator, delta int) {
	k.administratorCount += delta * store.CountIf(isAdministrator(operator))
	k.permanentAdministratorCount += delta * store.CountIf(isPermanentAdministrator(operator))
}

func (k *operatorKeyring) set(operator *api.Operator) {
	previous, _ := k.byName.Get(operator.Name)
	k.countOperator(previous, -1)
	k.countOperator(operator, 1)
	k.keyring.set(operator)
}

func (k *operatorKeyring) delete(stored *api.Operator) {
	k.countOperator(stored, -1)
	k.keyring.delete(stored)
}

func (k *operatorKeyring) rebuildIndex() {
	k.keyring.rebuildIndex()
	for _, operator := range k.byName.All() {
		k.countOperator(operator, 1)
	}
}

// tokenKeyring is the keyring of the join tokens, with an index by creator.
type tokenKeyring struct {
	keyring[*api.JoinToken]
	byCreator table.Map[string, *api.JoinToken]
}

// encodeCreatorKey returns a key of tokenKeyring.byCreator. No name has a zero byte.
func encodeCreatorKey(creator, tokenName string) string { return creator + "\x00" + tokenName }

func (k *tokenKeyring) fork() tokenKeyring {
	return tokenKeyring{k.keyring.fork(), k.byCreator.Fork()}
}

func (k *tokenKeyring) set(token *api.JoinToken) {
	if previous, found := k.byName.Get(token.Name); found && previous.Creator != token.Creator {
		k.byCreator.Delete(encodeCreatorKey(previous.Creator, previous.Name))
	}
	k.byCreator.Set(encodeCreatorKey(token.Creator, token.Name), token)
	k.keyring.set(token)
}

func (k *tokenKeyring) delete(stored *api.JoinToken) {
	k.byCreator.Delete(encodeCreatorKey(stored.Creator, stored.Name))
	k.keyring.delete(stored)
}

func (k *tokenKeyring) rebuildIndex() {
	k.keyring.rebuildIndex()
	for name, token := range k.byName.All() {
		k.byCreator.Set(encodeCreatorKey(token.Creator, name), token)
	}
}

// listCreatedBy returns the tokens of creator, in name order.
func (k *tokenKeyring) listCreatedBy(creator string) (tokens []*api.JoinToken) {
	prefix := encodeCreatorKey(creator, "")
	for key, token := range k.byCreator.Ascend(prefix) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		tokens = append(tokens, token)
	}
	return tokens
}

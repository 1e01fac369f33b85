package certificate_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// mutateFields changes message in place in many ways, one at a time, and calls check after each. It finds the fields by
// reflection, so a field that is added to the schema but not verified fails the tests.
func mutateFields(message protoreflect.Message, prefix string, check func(path string)) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		path, original, wasSet := prefix+"."+string(field.Name()), message.Get(field), message.Has(field)
		if field.IsList() {
			mutateList(original.List(), path, check)
			continue
		}
		if field.Message() != nil && !wasSet {
			message.Mutable(field)
			check(path + " added")
		} else {
			mutateValue(original, path, check, func(value protoreflect.Value) { message.Set(field, value) })
		}
		message.Clear(field)
		if wasSet {
			check(path + " cleared")
			message.Set(field, original)
		}
	}
}

func mutateList(list protoreflect.List, path string, check func(path string)) {
	var originals []protoreflect.Value
	for index := range list.Len() {
		originals = append(originals, list.Get(index))
	}
	setAll := func(values []protoreflect.Value) {
		list.Truncate(0)
		for _, value := range values {
			list.Append(value)
		}
	}
	for index, original := range originals {
		path := fmt.Sprintf("%s[%d]", path, index)
		mutateValue(original, path, check, func(value protoreflect.Value) { list.Set(index, value) })
		list.Set(index, originals[(index+1)%len(originals)])
		check(path + " replaced by the next element")
		// Without its first ancestor a proof is valid, for a checkpoint whose results root then does not match.
		setAll(slices.Delete(slices.Clone(originals), index, index+1))
		check(path + " removed")
		setAll(originals)
	}
}

func mutateValue(value protoreflect.Value, path string, check func(path string), set func(protoreflect.Value)) {
	try := func(mutated any, description string) {
		set(protoreflect.ValueOf(mutated))
		check(path + " " + description)
	}
	switch original := value.Interface().(type) {
	case protoreflect.Message:
		mutateFields(original, path, check)
	case []byte:
		for index := range original {
			mutated := slices.Clone(original)
			mutated[index] ^= 1 << (index % 8)
			try(mutated, fmt.Sprint("with a flip in byte ", index))
		}
		try(original[:len(original)-1], "truncated")
		try(append(slices.Clone(original), 0), "extended")
	case string:
		try(original+"x", "extended")
	case uint32:
		for bit := range 32 {
			try(original^1<<bit, fmt.Sprint("with a flip of bit ", bit))
		}
	case uint64:
		for bit := range 64 {
			try(original^1<<bit, fmt.Sprint("with a flip of bit ", bit))
		}
	default:
		panic(fmt.Sprintf("%s has the unsupported type %T", path, original))
	}
}

func expectMutationsRejected[M proto.Message](t *testing.T, message M, verify func(M) error) {
	t.Helper()
	count := 0
	mutateFields(message.ProtoReflect(), "", func(path string) {
		if count++; verify(message) == nil {
			t.Errorf("verification accepted %s", path)
		}
	})
	if err := verify(message); err != nil || count == 0 {
		t.Errorf("after %d mutations, verification of the original returned %v", count, err)
	}
}

func TestEveryMutationOfACertificateIsRejected(t *testing.T) {
	managers := newTrust(t, "a").Current()
	t.Run("commit", func(t *testing.T) {
		expectMutationsRejected(t, signCommit(managers, newCheckpoint(managers), 0, 2, 3), func(commit *api.CommitCertificate) error {
			_, err := managers.VerifyCommit(commit)
			return err
		})
	})
	t.Run("receipt", func(t *testing.T) {
		expectMutationsRejected(t, signReceipt(managers), func(receipt *api.Receipt) error {
			_, err := managers.VerifyReceipt(receipt)
			return err
		})
	})
	t.Run("receipt with a result certificate", func(t *testing.T) {
		receipt := &api.Receipt{Result: api.Encode(newResult(1)), ResultCertificate: &api.ResultCertificate{Epoch: 1}}
		for _, signer := range []int{0, 2, 3} {
			signature := newKey(1, signer).Sign(managers.Scope(certificate.DomainResult), receipt.Result)
			receipt.ResultCertificate.Signatures = append(receipt.ResultCertificate.Signatures, &api.Signature{Signer: uint32(signer), Signature: signature})
		}
		expectMutationsRejected(t, receipt, func(receipt *api.Receipt) error {
			_, err := managers.VerifyReceipt(receipt)
			return err
		})
	})
	t.Run("reconfiguration", func(t *testing.T) {
		expectMutationsRejected(t, signReconfiguration(managers, newManagerSet(2)), func(reconfiguration *api.Reconfiguration) error {
			_, err := managers.VerifyReconfiguration(reconfiguration)
			return err
		})
	})
	t.Run("key offer", func(t *testing.T) {
		offer := &api.KeyOffer{Manager: newManagerSet(2).Managers[1]}
		offer.Signature = newKey(1, 1).Sign(managers.Scope(certificate.DomainKeyOffer), certificate.EncodeManager(offer.Manager))
		offer.PossessionProof = newKey(2, 1).ProvePossession(managers.ClusterID(), newKey(1, 1).Public())
		expectMutationsRejected(t, offer, func(offer *api.KeyOffer) error {
			if !certificate.VerifyPossession(offer.GetManager().GetSigningKey(), managers.ClusterID(), newKey(1, 1).Public(), offer.PossessionProof) {
				return errors.New("possession_proof is invalid")
			}
			return managers.VerifyKeyOffer(1, offer)
		})
		for _, index := range []int{-1, 0, 4} {
			if managers.VerifyKeyOffer(index, offer) == nil {
				t.Errorf("the offer of manager 1 was accepted for index %d", index)
			}
		}
	})
}

package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/quorate/quorate/certificate"
)

// A proof is the directory in preorder. A subtree outside the selection is replaced by its hash, and one that the
// verifier has by a reference. The verifier derives which subtrees are outside from the hashed headers, so a prover has no
// way to omit one that is inside.

var (
	// ErrUnknownReference means that a proof refers to a node that the verifier lacks. An honest prover causes it when an old
	// node enters the selection. A proof without a base height resolves it.
	ErrUnknownReference = errors.New("the directory proof refers to an unknown node")
	errMalformedProof   = errors.New("the directory proof is malformed")
	errRootMismatch     = errors.New("the directory proof does not lead to the certified root")
)

// reference is a prefix of a node's hash. The verifier hashes the node that it finds, so a collision only fails the proof.
type reference [8]byte

// Query is a Selection as one worker sees it.
type Query struct {
	Selection
	// WorkerKey chooses the subset of a service with more than MaxSelectedEndpoints.
	WorkerKey certificate.PublicKey
}

// walker holds the rules of a query that the prover and the verifier share.
type walker struct {
	Query
	// keys and paths hold the one selected key of each of the first keyCount levels.
	keys     [serviceLevel]string
	paths    [serviceLevel]path
	keyCount int
}

func (q Query) newWalker() walker {
	w := walker{Query: q, keys: [...]string{q.Scope, q.Name}, keyCount: serviceLevel}
	if q.Name == "" {
		w.keyCount = nameLevel
	}
	for level, key := range w.keys[:w.keyCount] {
		w.paths[level] = computePath(key)
	}
	return w
}

func (w *walker) selectsChild(branch *Node, level int, side uint8) bool {
	switch {
	case level < w.keyCount:
		return side == w.paths[level].getSide(branch.bit)
	case level == nameLevel:
		return !w.IsTooLarge(branch)
	case level == endpointLevel && branch.leafCount > MaxSelectedEndpoints:
		return side == (*path)(w.WorkerKey[:]).getSide(branch.bit)
	}
	return true
}

func (w *walker) selectsNested(leaf *Node, level int) bool {
	return level >= w.keyCount || leaf.Key == w.keys[level]
}

// Prove returns the proof of q in root, which is a sealed directory or a result of Verify for q. If baseHeight is not 0, the
// proof refers to the nodes that have not changed since then.
func (q Query) Prove(root *Node, baseHeight uint64) []byte {
	w := q.newWalker()
	return w.appendProof(make([]byte, 0, 1024), root, baseHeight, math.MaxInt)
}

// appendProof appends the result of Prove to buffer. If the result is longer than maxLength, the proof is incomplete.
func (w *walker) appendProof(buffer []byte, root *Node, baseHeight uint64, maxLength int) []byte {
	p := prover{walker: *w, baseHeight: baseHeight, proof: buffer, maxLength: maxLength}
	p.appendNode(root, scopeLevel, true)
	return p.proof
}

type prover struct {
	walker
	baseHeight uint64
	proof      []byte
	maxLength  int
	// sentEndpoints holds the tries of endpoints in proof. All names of a service share one.
	sentEndpoints nodeSet
}

func (p *prover) appendNode(n *Node, level int, isSelected bool) {
	switch {
	case len(p.proof) > p.maxLength:
	case !isSelected:
		p.proof = n.appendHash(p.proof)
	case n == nil:
		p.proof = append(p.proof, byte(kindEmpty))
	case level >= p.keyCount && p.baseHeight != 0 && n.height <= p.baseHeight:
		p.appendReference(n)
	case n.kind == kindLeaf:
		p.proof = n.appendHeader(p.proof)
		if level == serviceLevel && n.Nested != nil && !p.sentEndpoints.add(n.Nested) {
			p.appendReference(n.Nested)
		} else {
			p.appendNode(n.Nested, level+1, p.selectsNested(n, level))
		}
	default:
		p.proof = n.appendHeader(p.proof)
		for side, child := range n.children {
			p.appendNode(child, level, p.selectsChild(n, level, uint8(side)))
		}
	}
}

func (p *prover) appendReference(n *Node) {
	p.proof = append(append(p.proof, byte(kindReference)), n.hash[:len(reference{})]...)
}

// Verify returns the directory with rootHash, pruned to q. base is an earlier result for q, or nil.
func (q Query) Verify(rootHash certificate.Hash, proof []byte, base *Node) (*Node, error) {
	return q.VerifyInto(new(PathBuffer), rootHash, proof, q.FindContent(base))
}

// PathBuffer is reusable memory for the nodes of a proof above its content. Those are half of a poll's nodes, and the next proof
// replaces all of them. The zero value is ready.
type PathBuffer struct {
	nodes []Node
	// neededCount is the number of such nodes in the last proof.
	neededCount int
}

// VerifyInto is Verify with the Selection.FindContent of its base. It overwrites the earlier result that buffer has held,
// whose content stays valid.
func (q Query) VerifyInto(buffer *PathBuffer, rootHash certificate.Hash, proof []byte, baseContent *Node) (*Node, error) {
	clear(buffer.nodes)
	*buffer = PathBuffer{nodes: slices.Grow(buffer.nodes[:0], min(buffer.neededCount, maxProofDepth))}
	v := verifier{walker: q.newWalker(), remaining: proof, pathBuffer: buffer}
	v.references = newResolver(baseContent, len(proof))
	root := v.readNode(scopeLevel, 0, true, nil)
	switch {
	case v.err != nil:
		return nil, v.err
	case len(v.remaining) > 0:
		return nil, errMalformedProof
	case root.GetHash() != rootHash:
		return nil, errRootMismatch
	}
	return root, nil
}

type verifier struct {
	walker
	remaining  []byte
	references resolver
	pathBuffer *PathBuffer
	nodeCount  int
	err        error
}

// allocateNode returns a zero node for level.
func (v *verifier) allocateNode(level int) *Node {
	if level < v.keyCount {
		buffer := v.pathBuffer
		if buffer.neededCount++; len(buffer.nodes) < cap(buffer.nodes) {
			buffer.nodes = buffer.nodes[:len(buffer.nodes)+1]
			return &buffer.nodes[len(buffer.nodes)-1]
		}
	}
	return new(Node)
}

func (v *verifier) require(condition bool, err error) bool {
	if !condition {
		v.err = cmp.Or(v.err, err)
	}
	return v.err == nil
}

// readBytes returns nil after an error.
func (v *verifier) readBytes(length uint64) (data []byte) {
	if v.require(length <= uint64(len(v.remaining)), errMalformedProof) {
		data, v.remaining = v.remaining[:length], v.remaining[length:]
	}
	return data
}

func (v *verifier) readInto(target []byte) { copy(target, v.readBytes(uint64(len(target)))) }

func (v *verifier) readByte() byte {
	var value [1]byte
	v.readInto(value[:])
	return value[0]
}

func (v *verifier) readUvarint() uint64 {
	value, length := binary.Uvarint(v.remaining)
	if v.require(length > 0, errMalformedProof) {
		v.remaining = v.remaining[length:]
	}
	return value
}

// readNode reads one subtree. previous is the part of the base's content that probably has the subtree's unchanged nodes, or nil.
func (v *verifier) readNode(level, depth int, isSelected bool, previous *Node) *Node {
	if v.nodeCount++; !v.require(depth <= maxProofDepth && v.nodeCount <= maxProofNodes, errMalformedProof) {
		return nil
	}
	if !isSelected {
		pruned := v.allocateNode(level)
		pruned.kind, pruned.isSealed = kindPruned, true
		v.readInto(pruned.hash[:])
		return pruned
	}
	var n *Node
	switch kind := nodeKind(v.readByte()); kind {
	case kindReference:
		var key reference
		if v.readInto(key[:]); v.err == nil {
			n = v.references.findNode(key, previous)
		}
		v.require(n != nil, ErrUnknownReference)
		return n
	case kindLeaf:
		n = v.allocateNode(level)
		n.kind, n.leafCount, n.Key = kind, 1, string(v.readBytes(v.readUvarint()))
		n.Value = bytes.Clone(v.readBytes(v.readUvarint()))
		if level == v.keyCount-1 {
			previous = v.references.base
		} else {
			previous = findPreviousNested(previous, n.Key, level)
		}
		n.Nested = v.readNode(level+1, depth+1, v.selectsNested(n, level), previous)
		if level == serviceLevel && n.Nested != nil {
			v.references.readEndpoints.add(n.Nested)
		}
	case kindBranch:
		n = v.allocateNode(level)
		n.kind, n.bit, n.leafCount = kind, v.readByte(), uint32(v.readUvarint())
		if v.require(n.bit < pathBits, errMalformedProof) {
			for side := range uint8(len(n.children)) {
				n.children[side] = v.readNode(level, depth+1, v.selectsChild(n, level, side), findPreviousChild(previous, n.bit, side))
			}
		}
	default:
		v.require(kind == kindEmpty, errMalformedProof)
		return nil
	}
	if v.err == nil {
		n.hash, n.isSealed = n.computeHash(), true
	}
	return n
}

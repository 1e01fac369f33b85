package directory

import "sync"

var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// EncodeInScratch returns what appendEncoding appends to an empty buffer, or nil if that is nothing. Appending to nil
// would allocate five times the bytes of a large result.
func EncodeInScratch(appendEncoding func(buffer []byte) []byte) []byte {
	scratch := scratchPool.Get().(*[]byte)
	encoded := appendEncoding((*scratch)[:0])
	if cap(encoded) > maxScratchBytes {
		return encoded
	}
	defer scratchPool.Put(scratch)
	*scratch = encoded
	return append([]byte(nil), encoded...)
}

package transport

import (
	"math/bits"
	"sync"
)

// buffer is pooled, so that an idle stream holds none. The pools have size classes, so that a buffer is at most a quarter
// larger than the bytes for which its stream is charged, whatever it held before.
type buffer struct{ data []byte }

// Each power of two has 1<<sizeClassBits size classes.
const sizeClassBits = 2

// bufferPools is indexed by size class.
var bufferPools [bits.UintSize << sizeClassBits]sync.Pool

// getSizeClass returns the smallest class that holds size bytes, and the capacity of its buffers.
func getSizeClass(size int) (class, capacity int) {
	last := max(size, minBufferBytes) - 1
	shift := bits.Len(uint(last)) - 1 - sizeClassBits
	return shift<<sizeClassBits + last>>shift, (last>>shift + 1) << shift
}

// acquireBuffer returns an empty buffer that holds size bytes.
func acquireBuffer(size int) *buffer {
	class, capacity := getSizeClass(size)
	if pooled, found := bufferPools[class].Get().(*buffer); found {
		return pooled
	}
	return &buffer{make([]byte, 0, capacity)}
}

func (b *buffer) release() {
	if class, capacity := getSizeClass(cap(b.data)); capacity == cap(b.data) && capacity <= maxPooledBufferBytes {
		b.data = b.data[:0]
		bufferPools[class].Put(b)
	}
}

// ensureCapacity moves the data to a larger buffer unless b holds size bytes.
func (b *buffer) ensureCapacity(size int) {
	if size > cap(b.data) {
		other := acquireBuffer(size)
		b.data, other.data = append(other.data, b.data...), b.data
		other.release()
	}
}

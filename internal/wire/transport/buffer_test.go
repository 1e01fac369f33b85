package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// The race detector makes a pool drop some buffers, so each test repeats its case.
const poolTestRepetitions = 16

func TestIncompleteMessageDoesNotHoldTheBufferOfAnEarlierOne(t *testing.T) {
	const level = priorityCount - 1
	large := appendFragment(nil, level, make([]byte, 1<<20), true)
	for range poolTestRepetitions {
		receiver := &wire{source: bytes.NewReader(appendFragment(large, level, []byte{1}, false))}
		message, err := receiver.readFrame(api.MaxMessageBytes)
		require.NoError(t, err)
		message.release()
		_, err = receiver.readFrame(api.MaxMessageBytes)
		require.NoError(t, err)
		require.Equal(t, minBufferBytes, cap(receiver.incomplete[level].data))
	}
}

func TestQueuedMessageDoesNotHoldTheBufferOfAnEarlierOne(t *testing.T) {
	const level, size = priorityCount - 1, 2 * maxUnfragmentedBytes
	encode := func([]byte) error { return nil }
	for range poolTestRepetitions {
		var queue sendQueue
		require.NoError(t, queue.addMessage(priorityUrgent, 1<<20, encode))
		queue.takeFrames().release()
		require.NoError(t, queue.addMessage(level, size, encode))
		require.NoError(t, queue.addMessage(priorityUrgent, 1, encode))
		require.Equal(t, size, cap(queue.fragmented[level].messages[0].data))
		require.Equal(t, minFramesBufferBytes, cap(queue.frames.data))
	}
}

func TestSizeClassExceedsTheSizeByAtMostAQuarter(t *testing.T) {
	capacities := map[int]int{}
	for size := minBufferBytes; size <= maxQueuedBytes; size += 1 + size/64 {
		class, capacity := getSizeClass(size)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, size+size/4)
		if earlier, found := capacities[class]; found {
			require.Equal(t, earlier, capacity, "capacity of class %d", class)
		}
		capacities[class] = capacity
		releasedClass, _ := getSizeClass(capacity)
		require.Equal(t, class, releasedClass)
	}
}

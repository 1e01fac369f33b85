package link

import (
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Splice copies bytes between connection and the streampb.ForwardChunk messages of stream until either ends, and then
// closes both. At most forwardWindowChunks are unacknowledged in each direction. It calls charge with the size of each
// chunk that it receives, and of each with data that it sends.
func Splice(stream transport.Stream, connection net.Conn, charge func(size int) error) error {
	received, unacknowledged := make(chan []byte, forwardWindowChunks), make(chan struct{}, forwardWindowChunks)
	ended := make(chan struct{})
	var writer, reader sync.WaitGroup
	writer.Go(func() {
		for data := range received {
			if _, err := connection.Write(data); err != nil {
				stream.Close()
				return
			}
			stream.Send(&streampb.ForwardChunk{})
		}
	})
	reader.Go(func() {
		defer stream.Close()
		for buffer := make([]byte, maxForwardChunkBytes); ; {
			select {
			case unacknowledged <- struct{}{}:
			case <-ended:
				return
			}
			size, err := io.ReadAtLeast(connection, buffer, 1)
			if err != nil || charge(size) != nil {
				return
			}
			stream.Send(&streampb.ForwardChunk{Data: buffer[:size]})
		}
	})
	err := receiveChunks(stream, received, unacknowledged, charge)
	stream.Close()
	close(ended)
	close(received)
	// The last bytes may hold a refusal.
	_ = connection.SetWriteDeadline(time.Now().Add(forwardCloseTimeout))
	writer.Wait()
	_ = connection.Close()
	reader.Wait()
	return err
}

func receiveChunks(stream transport.Stream, received chan<- []byte, unacknowledged <-chan struct{}, charge func(size int) error) error {
	for {
		chunk := &streampb.ForwardChunk{}
		size, err := ReceiveBounded(stream, chunk)
		if err == nil {
			err = charge(size)
		}
		switch {
		case err != nil:
			return err
		case len(chunk.Data) > maxForwardChunkBytes || len(chunk.Data) > 0 && len(received) == cap(received):
			return fmt.Errorf("the peer has exceeded the window of %d chunks of %d bytes", forwardWindowChunks, maxForwardChunkBytes)
		case len(chunk.Data) > 0:
			received <- chunk.Data
		case len(unacknowledged) > 0:
			<-unacknowledged
		}
	}
}

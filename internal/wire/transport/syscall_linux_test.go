//go:build !race

package transport

import (
	"io"
	"net"
	"testing"
)

func TestSocketCallsAllocateNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	writer, reader, buffer := useRawSyscalls(dialed), useRawSyscalls(accepted), make([]byte, 100)
	if count := testing.AllocsPerRun(100, func() {
		if _, err := writer.Write(buffer); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(reader, buffer); err != nil {
			t.Fatal(err)
		}
	}); count != 0 {
		t.Errorf("a write and a read allocate %v times, expected 0", count)
	}
}

package volumecopy

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkFirstPass times a first pass, including its syncs, for small files and for a large one.
func BenchmarkFirstPass(b *testing.B) {
	for _, shape := range []struct{ fileCount, fileBytes int }{{100_000, 2 << 10}, {1, 512 << 20}} {
		b.Run(fmt.Sprint(shape.fileCount, "files"), func(b *testing.B) {
			source, content := b.TempDir(), makeContent(1, shape.fileBytes)
			for number := range shape.fileCount {
				directory := fmt.Sprint(source, "/", number/1000)
				require.NoError(b, os.MkdirAll(directory, 0o700))
				require.NoError(b, os.WriteFile(fmt.Sprint(directory, "/", number), content, 0o600))
			}

			for b.Loop() {
				near, far := net.Pipe()
				target, result := b.TempDir(), make(chan error)
				go func() { result <- Receive(b.Context(), pipeStream{far}, target, func() error { return nil }) }()
				sender, err := NewSender(pipeStream{near}, source)
				require.NoError(b, err)
				require.NoError(b, sender.Finish(b.Context()))
				require.NoError(b, <-result)
				sender.Close()
			}
		})
	}
}

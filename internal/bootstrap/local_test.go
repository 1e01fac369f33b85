package bootstrap

import (
	"runtime"
	"testing"
)

// Without reservations, 600 draws from 20,000 ports repeat one with a probability above 99.9%.
func TestClosedLoopbackPortIsNotHandedOutAgain(t *testing.T) {
	isUsed := map[string]bool{}
	for index := range 600 {
		listener, err := ListenOnLoopback()
		if err != nil {
			t.Fatal(err)
		}
		address := listener.Addr().String()
		if err := listener.Close(); err != nil || isUsed[address] {
			t.Fatalf("call %d returned %s (used before: %t), and closing it gave error %v", index, address, isUsed[address], err)
		}
		if isUsed[address] = true; index%100 == 0 {
			runtime.GC()
		}
	}
}

package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
)

// runProgram returns the standard output of a short-lived program.
func runProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w: %q", program, strings.Join(arguments, " "), err, stderr.String())
	}
	return output, nil
}

// chooseAddresses returns free addresses on a loopback IP of this process. Outgoing connections use 127.0.0.1, so
// none of them can take the port of a manager that is down.
func chooseAddresses(count int) ([]string, error) {
	pid := os.Getpid()
	host := net.IPv4(127, byte(128+pid>>16), byte(pid>>8), byte(pid))
	addresses := make([]string, count)
	for index := range addresses {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: host})
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	return addresses, nil
}

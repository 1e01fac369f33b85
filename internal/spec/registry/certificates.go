package registry

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
)

// certificatesDirectory is where the Docker Engine finds a subdirectory for each registry. Tests replace it.
var certificatesDirectory = "/etc/docker/certs.d"

// loadCertificates adds the authorities (NAME.crt) and the client certificates (NAME.cert with NAME.key) of the registry host
// to config. It skips what it cannot read, such as a key that only root may, which the TLS handshake then reports.
func loadCertificates(config *tls.Config, host string) {
	directory := filepath.Join(certificatesDirectory, host)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		switch path := filepath.Join(directory, entry.Name()); filepath.Ext(path) {
		case ".crt":
			if config.RootCAs == nil {
				config.RootCAs = loadSystemAuthorities()
			}
			content, _ := os.ReadFile(path)
			config.RootCAs.AppendCertsFromPEM(content)
		case ".cert":
			if certificate, err := tls.LoadX509KeyPair(path, strings.TrimSuffix(path, ".cert")+".key"); err == nil {
				config.Certificates = append(config.Certificates, certificate)
			}
		}
	}
}

func loadSystemAuthorities() *x509.CertPool {
	if authorities, err := x509.SystemCertPool(); err == nil {
		return authorities
	}
	return x509.NewCertPool()
}

// This program serves one image, which holds the file in its argument as /probe, and prints its digest. The registry on port 5001
// needs the credentials bank:password. The one on port 5002 needs none, and has the manifest but no blob.
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"log"
	"net/http"
	"os"
	"path"
	"runtime"
	"strings"
)

func computeDigest(content []byte) string { return fmt.Sprintf("sha256:%x", sha256.Sum256(content)) }

func main() {
	program, err := os.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	var archive, layer bytes.Buffer
	writer := tar.NewWriter(&archive)
	for name, content := range map[string][]byte{"probe": program} {
		writer.WriteHeader(&tar.Header{Name: name, Mode: 0o755, Size: int64(len(content))})
		writer.Write(content)
	}
	writer.Close()
	compressor := gzip.NewWriter(&layer)
	compressor.Write(archive.Bytes())
	compressor.Close()
	const manifestType = "application/vnd.docker.distribution.manifest.v2+json"
	config := fmt.Appendf(nil, `{"architecture":%q,"os":"linux","config":{},"rootfs":{"type":"layers","diff_ids":[%q]}}`,
		runtime.GOARCH, computeDigest(archive.Bytes()))
	manifest := fmt.Appendf(nil, `{"schemaVersion":2,"mediaType":%q,`+
		`"config":{"mediaType":"application/vnd.docker.container.image.v1+json","size":%d,"digest":%q},`+
		`"layers":[{"mediaType":"application/vnd.docker.image.rootfs.diff.tar.gzip","size":%d,"digest":%q}]}`,
		manifestType, len(config), computeDigest(config), layer.Len(), computeDigest(layer.Bytes()))
	blobs := map[string][]byte{computeDigest(config): config, computeDigest(layer.Bytes()): layer.Bytes()}

	newHandler := func(isPrivate bool) http.HandlerFunc {
		return func(response http.ResponseWriter, request *http.Request) {
			_, password, _ := request.BasicAuth()
			content := blobs[path.Base(request.URL.Path)]
			switch {
			case isPrivate && password != "password":
				response.Header().Set("WWW-Authenticate", `Basic realm="test"`)
				http.Error(response, `{"errors":[{"code":"UNAUTHORIZED","message":"authentication required"}]}`, http.StatusUnauthorized)
				return
			case request.URL.Path == "/v2/":
			case strings.Contains(request.URL.Path, "/manifests/"):
				content = manifest
				response.Header().Set("Content-Type", manifestType)
				response.Header().Set("Docker-Content-Digest", computeDigest(manifest))
			case !isPrivate || content == nil:
				http.NotFound(response, request)
				return
			}
			response.Header().Set("Content-Length", fmt.Sprint(len(content)))
			response.Write(content)
		}
	}
	go func() { log.Fatal(http.ListenAndServe("127.0.0.1:5002", newHandler(false))) }()
	fmt.Println(computeDigest(manifest))
	log.Fatal(http.ListenAndServe("127.0.0.1:5001", newHandler(true)))
}

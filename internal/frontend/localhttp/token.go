package localhttp

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/google/renameio/v2"
)

// GenerateToken returns a random token.
func GenerateToken() string { return rand.Text() }

// LoadOrCreateToken returns the token in the file at path. If there is no file, it writes a new token with mode 0600.
func LoadOrCreateToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		token := GenerateToken()
		return token, renameio.WriteFile(path, []byte(token+"\n"), 0o600)
	}
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	isUnprintable := func(character rune) bool { return character <= ' ' || character > '~' }
	if len(token) < minTokenLength || len(token) > maxTokenLength || strings.ContainsFunc(token, isUnprintable) {
		return "", fmt.Errorf("%s must hold a token of %d to %d ASCII characters without spaces", path, minTokenLength, maxTokenLength)
	}
	return token, nil
}

// RequireToken refuses a request without the header "Authorization: Bearer <token>". An empty token refuses all.
func RequireToken(token string, next http.Handler) http.Handler {
	expected := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, given, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		digest := sha256.Sum256([]byte(strings.TrimSpace(given)))
		if token == "" || !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare(digest[:], expected[:]) != 1 {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			WriteError(writer, http.StatusUnauthorized, errors.New("the header \"Authorization: Bearer TOKEN\" is missing or has another token"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

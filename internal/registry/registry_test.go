package registry

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/internal/require"
)

func TestCredentialsAreFoundOnlyForTheirOwnRegistry(t *testing.T) {
	const config = "\ufeff" + `{"credsStore": "desktop", "auths": {
		"https://index.docker.io/v1/": {"auth": "aHViOmE6Yg=="},
		"Registry.Test:5000": {"username": "user", "password": "own"},
		"helper.test": {}
	}}`
	for image, expected := range map[string]string{
		"nginx": "a:b", "docker.io/team/web:1": "a:b", "registry.test:5000/web": "own", "registry.test/web": "", "helper.test/web": "",
	} {
		found, err := FindCredentials([]byte(config), require.Value(ParseImage(image)))
		if found.Password != expected || (err == nil) != (expected != "") {
			t.Errorf("%s gets the password %q and the error %v, expected %q", image, found.Password, err, expected)
		}
	}
	_, err := FindCredentials([]byte(`{"auths": {"docker.io": {"auth": "hunter2"}}}`), require.Value(ParseImage("nginx")))
	if err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("invalid credentials give the error %v", err)
	}
}

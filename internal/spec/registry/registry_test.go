package registry

import (
	"strings"
	"testing"

	"github.com/samber/lo"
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
		found, err := FindCredentials([]byte(config), lo.Must(ParseImage(image)))
		if found.Password != expected || (err == nil) != (expected != "") {
			t.Errorf("%s gets the password %q and the error %v, expected %q", image, found.Password, err, expected)
		}
	}
	_, err := FindCredentials([]byte(`{"auths": {"docker.io": {"auth": "hunter2"}}}`), lo.Must(ParseImage("nginx")))
	if err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("invalid credentials give the error %v", err)
	}
}

func FuzzFindCredentials(f *testing.F) {
	f.Add([]byte(`{"auths": {"https://index.docker.io/v1/": {"auth": "aHViOmE6Yg=="}}}`), "nginx")
	f.Add([]byte(`{"auths": {"registry.test:5000": {"username": "a", "password": "b", "identitytoken": "c"}}}`), "registry.test:5000/web:1")
	f.Fuzz(func(t *testing.T, config []byte, imageName string) {
		image, err := ParseImage(imageName)
		if err != nil {
			return
		}
		found, err := FindCredentials(config, image)
		// Basic authentication cannot represent a colon in the user name, and Docker trims NUL from a password.
		if err != nil || strings.Contains(found.Username, ":") || strings.Contains(found.Password, "\x00") {
			return
		}
		again, err := FindCredentials(lo.Must(EncodeCredentials(image, found)), image)
		if again.Auth = found.Auth; err != nil || again != found {
			t.Fatalf("%+v is stored as %+v, with the error %v", found, again, err)
		}
	})
}

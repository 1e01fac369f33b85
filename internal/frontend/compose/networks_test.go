package compose

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdviceForAnExternalNetworkFitsThePrefixOfTheKey(t *testing.T) {
	stack := loadContents(t, "services: {web: {image: a, networks: [public]}}\nnetworks: {public: {external: true}}")
	require.ErrorContains(t, stack.CheckExternalNetworks(nil, ""), "`name: public`")
	require.ErrorContains(t, stack.CheckExternalNetworks(nil, "shop"), `outside this key's prefix "shop"`)
}

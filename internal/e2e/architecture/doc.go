// Package architecture has only tests. They check the imports of the module against docs/architecture.md.
package architecture

// Package architecture has only tests. They check the imports of the module against docs/internals/architecture.md.
package architecture

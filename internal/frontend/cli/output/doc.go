// Package output formats values and tables. It escapes all text, which a user, a worker or a manager may have chosen.
package output

//go:build !simulation

// Package coverage names the rare branches that the simulation must reach. See docs/internals/simulation.md.
package coverage

// IsEnabled is true only in the simulation, which can afford to check more invariants.
const IsEnabled = false

// Mark records that the branch called name was reached. name is a string literal, by which the
// simulation finds the marks in the source. In any other build, Mark compiles to nothing.
func Mark(name string) {} //nolint:revive // name documents the parameter

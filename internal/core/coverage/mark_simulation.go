//go:build simulation

package coverage

// IsEnabled is true only in the simulation.
const IsEnabled = true

// Mark prints name for the program that runs the seeds.
func Mark(name string) { println("mark:", name) }

//go:build simulation

package coverage

// Mark prints name for the program that runs the seeds.
func Mark(name string) { println("mark:", name) }

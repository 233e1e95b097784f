package core

// Notify makes a channel of capacity one readable. It never blocks.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

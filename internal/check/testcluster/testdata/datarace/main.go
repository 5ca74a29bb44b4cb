// Command datarace writes one variable from two goroutines without synchronization.
package main

func main() {
	count, done := 0, make(chan struct{})
	go func() {
		count++
		close(done)
	}()
	count++
	<-done
}

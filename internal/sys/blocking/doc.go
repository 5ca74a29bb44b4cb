// Package blocking makes system calls that are known to block. They release the goroutine's processor at once, whereas
// the runtime's monitor thread would wake 50 times before it takes that from an ordinary call.
package blocking

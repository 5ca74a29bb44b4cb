package main

import "strings"

// describeCommandLine returns the text for the audit log. It omits URLs, which can hold a password.
func describeCommandLine(arguments []string) string {
	words := []string{"leasekv"}
	for _, argument := range arguments {
		if scheme, _, isURL := strings.Cut(argument, "://"); isURL {
			argument = scheme + "://..."
		}
		words = append(words, argument)
	}
	return strings.Join(words, " ")
}

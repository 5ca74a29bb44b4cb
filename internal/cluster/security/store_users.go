package security

import "time"

// The methods of this file are safe on any goroutine. They take effect with the next ReloadFiles, which WatchFiles calls at once.

// SetUsers replaces the users by those of a configuration document. While content is empty or invalid, nobody is admitted.
func (s *Store) SetUsers(content string) {
	if previous := s.usersContent.Load(); previous == nil || *previous != content {
		s.usersContent.Store(&content)
		s.RequestReload()
	}
}

// FollowUsersFile takes the users from the users file until the next SetUsers. It is only for a cluster
// whose nodes have no supervisor, and thus no configuration group. It returns an error if the file is invalid.
func (s *Store) FollowUsersFile() error {
	_, err := s.directory.ReadUsers()
	if err == nil && s.usersContent.Swap(nil) != nil {
		s.RequestReload()
	}
	return err
}

// ConfirmUsersUntil admits the users until deadline. A new Store admits none.
func (s *Store) ConfirmUsersUntil(deadline time.Time) {
	s.usersDeadline.Store(&deadline)
	s.RequestReload()
}

// ConfirmUsers is ConfirmUsersUntil without a deadline.
func (s *Store) ConfirmUsers() {
	if s.usersDeadline.Swap(nil) != nil {
		s.RequestReload()
	}
}

func (s *Store) hasConfirmationExpired() bool {
	deadline := s.usersDeadline.Load()
	return deadline != nil && time.Now().After(*deadline)
}

// RequestReload makes WatchFiles reload at once.
func (s *Store) RequestReload() {
	select {
	case s.reloadRequests <- struct{}{}:
	default:
	}
}

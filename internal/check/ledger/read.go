package ledger

import (
	"slices"
	"strings"
)

func (s *State) executeRead(command *Command) Reply {
	switch request := command.GetRequest(); command.Name {
	case Balance:
		return s.readBalance(request.Key)
	case Holds:
		return s.listHolds(request.Key)
	case Outcome:
		current, name := s.getRecord(request), Nil
		if current.command != nil {
			name = Reply(strings.ToLower(string(current.command.Name)))
		}
		return FormatArray(current.status, current.settled, current.released, s.findLargestHeld(request), current.amount, name)
	default:
		return s.readValues(command.Keys)
	}
}

func (s *State) readValues(keys []Key) Reply {
	values := slices.Repeat([]any{Nil}, len(keys))
	for index, key := range keys {
		if available, exists := s.computeAvailable(key.Name); exists {
			values[index] = available
		}
	}
	return FormatArray(values...)
}

func (s *State) readBalance(key string) Reply {
	current, exists := s.accounts[key]
	if !exists {
		return Nil
	}
	total := current.sumPostings()
	return FormatArray(current.limit, total.spent, total.held, current.computeAvailable())
}

func (s *State) listHolds(key string) Reply {
	var holds []Reply
	for request, current := range s.records {
		if request.Key != key || current.status != held {
			continue
		}
		var shares []Reply
		for _, charged := range listChargedKeys(current.command) {
			shares = append(shares, FormatArray(charged.Name, s.accounts[charged.Name].postings[request].held))
		}
		holds = append(holds, FormatArray(request.ID, s.findLargestHeld(request), current.settled, shares))
	}
	return FormatHolds(holds)
}

// findLargestHeld returns the largest amount that request holds on a key without a role.
func (s *State) findLargestHeld(request Request) (amount int64) {
	if current := s.records[request]; current.status == held {
		for _, key := range current.command.Keys {
			if key.Role == "" {
				amount = max(amount, s.accounts[key.Name].postings[request].held)
			}
		}
	}
	return amount
}

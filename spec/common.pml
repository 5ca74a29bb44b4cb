/*
 * Logs, sets of nodes and properties, for rollback.pml and leaderless.pml.
 *
 * A log is a byte with the term of each entry in two bits, the first entry lowest. A term has one
 * leader, so an index and a term identify an entry.
 */

#if MAX_TERM > 3 || MAX_INDEX > 4
#error "MAX_TERM must be at most 3, and MAX_INDEX at most 4"
#endif

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

#define contains(set, node) (((set) >> (node)) & 1)

#define getLastIndex(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63))
#define getPrefix(log, index) ((log) & ((1 << 2 * (index)) - 1))
#define getTerm(log, index) ((((log) << 2) >> 2 * (index)) & 3)
#define appendEntry(log, term) ((log) | ((term) << 2 * getLastIndex(log)))
#define isPrefix(prefix, log) (getPrefix(log, getLastIndex(prefix)) == (prefix))

/* The last position of a log, as a number that orders logs as an election does. */
#define getPosition(log) (8 * getTerm(log, getLastIndex(log)) + getLastIndex(log))

#define sharesEntry(a, b, index) (getTerm(a, index) > 0 && getPrefix((a) ^ (b), index) == 0)
#define countSharedEntries(a, b) (sharesEntry(a, b, 1) + sharesEntry(a, b, 2) + sharesEntry(a, b, 3) + sharesEntry(a, b, 4))

/* raftLog.mergeEntries: a log is truncated only at a conflict. */
#define mergeEntries(log, entries) (isPrefix(entries, log) -> (log) : (entries))

/* The verifier prints a failed assertion, and thus the name of the property. With ONLY_PROPERTY, the others are not checked. */
#ifdef ONLY_PROPERTY
#define checkProperty(name, condition) ONLY_PROPERTY = true; name = (condition); assert(ONLY_PROPERTY)
#else
#define checkProperty(name, condition) name = (condition); assert(name)
#endif

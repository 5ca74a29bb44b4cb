package script

import (
	"container/list"
	"sync"
)

// Limits of a Cache. A compiled script takes about ten times the size of its source.
const (
	maxCachedCount = 1000
	maxCachedSize  = 2 << 20
)

// Cache holds the scripts that a process has used last. It is safe for concurrent use, and the zero value is empty.
type Cache struct {
	mutex              sync.Mutex
	bySource, byDigest map[string]*list.Element
	// scripts begins with the most recently used.
	scripts    list.List
	size       int
	addedCount uint64
}

// AddScript returns the cached script with that source, after adding one if necessary.
func (c *Cache) AddScript(source []byte) *Script {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.bySource[string(source)]; element != nil {
		return c.useElement(element)
	}
	if c.bySource == nil {
		c.bySource, c.byDigest = map[string]*list.Element{}, map[string]*list.Element{}
	}
	added := NewScript(source)
	c.addedCount++
	element := c.scripts.PushFront(added)
	c.bySource[string(source)], c.byDigest[added.Digest] = element, element
	for c.size += len(source); c.size > maxCachedSize || c.scripts.Len() > maxCachedCount; {
		c.removeElement(c.scripts.Back())
	}
	return added
}

// FindScript returns nil unless a cached script has that Digest.
func (c *Cache) FindScript(digest string) *Script {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.byDigest[digest]; element != nil {
		return c.useElement(element)
	}
	return nil
}

// CountAdded returns the number of scripts that were ever added.
func (c *Cache) CountAdded() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.addedCount
}

// HasSource reports whether a cached script has that source.
func (c *Cache) HasSource(source []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.bySource[string(source)] != nil
}

// ListSources returns the sources of the cached scripts, and that of the most recently used last.
func (c *Cache) ListSources() (sources [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for element := c.scripts.Back(); element != nil; element = element.Prev() {
		sources = append(sources, element.Value.(*Script).Source)
	}
	return sources
}

// RemoveScript forgets any script with that Digest.
func (c *Cache) RemoveScript(digest string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.byDigest[digest]; element != nil {
		c.removeElement(element)
	}
}

// RemoveAll empties the cache.
func (c *Cache) RemoveAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bySource, c.byDigest, c.size = nil, nil, 0
	c.scripts.Init()
}

func (c *Cache) useElement(element *list.Element) *Script {
	c.scripts.MoveToFront(element)
	return element.Value.(*Script)
}

func (c *Cache) removeElement(element *list.Element) {
	removed := c.scripts.Remove(element).(*Script)
	delete(c.bySource, string(removed.Source))
	delete(c.byDigest, removed.Digest)
	c.size -= len(removed.Source)
}

package raft

import "github.com/bellhaven-pay/leasekv/internal/wire"

// RegistryProtocolVersion is the first protocol version whose snapshots carry the Registry.
const RegistryProtocolVersion ProtocolVersion = 3

// Registry is what the log records about the members' builds and directories. It is immutable.
//
// An EntryEmpty with data replaces it. Builds of FeatureVersionBase, which reject an unknown entry
// type, store and replicate such an entry and ignore its data.
type Registry struct {
	FeatureVersion FeatureVersion
}

func (e *Entry) hasRegistry() bool { return e.Type == EntryEmpty && len(e.Data) > 0 }

// EncodeRegistry returns the encoding of registry. It starts with the feature version in all builds.
func EncodeRegistry(registry Registry) []byte {
	return wire.AppendUint(nil, registry.FeatureVersion)
}

// decodeRegistry ignores trailing bytes, so that a later feature version can append fields.
func decodeRegistry(data []byte) (Registry, error) {
	reader := wire.NewReader(data)
	registry := Registry{FeatureVersion: readFeatureVersion(&reader)}
	return registry, reader.Err()
}

// ReadRegistry reads a length-prefixed value of EncodeRegistry.
func ReadRegistry(reader *wire.Reader) Registry {
	registry, err := decodeRegistry(reader.ReadBytes())
	if err != nil {
		reader.Fail("registry: %v", err)
	}
	return registry
}

func (c *Core) appendRegistry(registry Registry) Index {
	return c.appendEntry(EntryEmpty, EncodeRegistry(registry))
}

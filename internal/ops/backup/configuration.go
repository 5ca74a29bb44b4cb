package backup

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// addConfiguration takes the newest copy of the document that it finds, because a backup must not depend on the configuration group.
func (m *Manifest) addConfiguration(ctx context.Context, options Options) {
	store, err := adminclient.NewDocumentStore(options.Client)
	if err != nil {
		return
	}
	if err := store.ConfirmDocument(ctx); err != nil {
		options.Logger.Warn("the backup may lack the last changes of settings and users", "cause", err)
	}
	document := store.GetClient().GetDocument().Clone()
	document.Plans = nil
	m.FormatVersion, m.Configuration = configurationFormatVersion, configuration.EncodeDocument(document)
}

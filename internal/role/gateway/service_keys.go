package gateway

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
)

func convertAccountKeys(keys market.AccountKeys) *remintv1.AccountKeys {
	message := new(remintv1.AccountKeys)
	for _, key := range keys.Keys {
		message.Keys = append(message.Keys, key.Bytes())
	}
	if recovery := keys.Recovery; recovery != nil {
		message.Recovery = &remintv1.Recovery{Key: recovery.Key.Bytes(), DelayMs: recovery.DelayMs, DueTimeMs: recovery.DueTimeMs}
	}
	return message
}

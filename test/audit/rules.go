package main

import (
	"context"
	"fmt"
	"math/rand/v2"
)

// This file checks the rules of a user on every path, on connections that stay open while the rules change and nodes fail.
const (
	ruledUser             = "audit-payer"
	fullRule, limitedRule = "debit,void,@read=card:", "void,@read=card:"
	maxRuledRecordCount   = 4
)

// startRuledClients adds ruledUser, and starts its clients on the first shards.
func (a *audit) startRuledClients(ctx, loadCtx context.Context) error {
	if err := a.runCommand(ctx, "user", "add", ruledUser, "read-write", "--allow", fullRule); err != nil {
		return err
	}
	userCluster := *a.cluster
	userCluster.user = ruledUser
	err := userCluster.loadCredentials()
	if err == nil {
		a.ruledClientSet, err = a.newClientSet(ctx, &userCluster)
	}
	if err != nil {
		return err
	}
	for _, record := range a.records[:min(len(a.records), maxRuledRecordCount)] {
		// The hold stays in no list of the ledger, so it has keys of its own.
		card, total := record.ledger.keys[0]+":ruled", record.ledger.keys[sharedCardCount]+":ruled"
		a.keyCounter.attemptedCount.Add(2)
		p := a.newPayer(record, a.forkRandom())
		p.ledger = &ledger{}
		err := p.sendPayment(ctx, "", []any{1, 1}, "AUTHORIZE", 2, card, total, 1, "standing", "HOLD", receiptTTLSeconds, "INIT", 1, sharedCardLimit, 0, "INIT", 2, sharedCardLimit, 0)
		if err != nil {
			return err
		}
		for _, loadPath := range loadPaths {
			a.startClient(func(random *rand.Rand) {
				a.runRuledClient(loadCtx, a.ruledClientSet.newWriter(loadPath, random), record, card)
			})
		}
	}
	return nil
}

// runRuledClient may debit card. It may not touch an account, nor void the hold that has also charged another key.
func (a *audit) runRuledClient(ctx context.Context, s sender, record *shardRecord, card string) {
	account, c := record.keys[0], loadClient{record.index, s.path, ruledKind}
	a.progress.recordAnswer(c, span{})
	for sleepFor(ctx, pollInterval) {
		id := fmt.Sprint("ruled-", a.requestCount.Add(1))
		for i, request := range [][]any{{"DEBIT", card, 1, id}, {"DEBIT", account, 1, id}, {"GET", account}, {"VOID", card, "standing", id + "-void"}} {
			start, phase := getInstant(), a.rulePhase.Load()
			reply := s.sendRequest(ctx, request...)
			if isRetryableReply(reply) {
				break
			}
			if a.progress.recordAnswer(c, span{start, getInstant()}); i == 0 && (phase%2 == 1 || phase != a.rulePhase.Load()) {
				continue
			}
			if isAllowed := i == 0 && phase%4 == 0; isAllowed && reply.Err() != nil || !isAllowed && formatReply(reply) != "NOPERM" {
				a.report.addViolation(promiseRules, "at %v: expected permission %v for %s, actual %v", getInstant(), isAllowed, s.path, reply)
			}
			a.report.addEvidence(promiseRules, 1)
		}
	}
}

// changeRules alternates between limitedRule and fullRule.
func changeRules(g *group) {
	rule := fullRule
	if g.rulePhase.Add(1)%4 == 1 {
		rule = limitedRule
	}
	if g.runStep("user", "set-rules", ruledUser, "--allow", rule); g.err == nil {
		g.rulePhase.Add(1)
	}
}

package server

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// paymentScripts are scripts of runScript. Each begins with limits of 100 in {b}card and 50 in {b}account.
var paymentScripts = map[string]string{
	"all keys or none": `
		AUTHORIZE 2 {b}card {b}account 80 first => *[:0 :0 insufficient {b}account *[:100 :50]]
		AUTHORIZE 2 {b}card {b}account 30 second => *[:1 :30 approved nil *[:70 :20]]
		AUTHORIZE 2 {b}card {b}account 80 first => *[:0 :0 insufficient {b}account *[:100 :50]]
		AUTHORIZE 2 {b}card {b}account 80 first PARTIAL => -IDCONFLICT...
		AUTHORIZE 1 {b}card 80 first => -IDCONFLICT...
		DEBIT {b}card 80 first => -IDCONFLICT...
		AUTHORIZE 2 {b}card {b}account 80 third partial => *[:1 :20 partial {b}account *[:50 :0]]
		AUTHORIZE 2 {b}card {b}account 80 fourth PARTIAL => *[:0 :0 insufficient {b}account *[:50 :0]]
		AUTHORIZE 2 {b}card {b}account 0 fifth => *[:1 :0 approved nil *[:50 :0]]
		AUTHORIZE 2 {b}card {b}account 5 sixth FORCE => *[:1 :5 approved nil *[:45 :-5]]
		AUTHORIZE 2 {b}card {b}account 0 seventh => *[:0 :0 insufficient {b}account *[:45 :-5]]
		AUTHORIZE 2 {b}card {b}missing 1 eighth => -NOKEY key 2 does not exist; this outcome is remembered...
		OUTCOME {b}card first => *[declined :0 :0 :0 :0 authorize]
		OUTCOME {b}card third => *[approved :20 :0 :0 :20 authorize]
		OUTCOME {b}card eighth => *[failed :0 :0 :0 :0 authorize]
		OUTCOME {b}account third => *[unknown :0 :0 :0 :0 nil]
		CAPTURE {b}card third 20 ninth => -NOHOLD approved...
		BALANCE {b}account => *[:50 :55 :0 :-5]`,
	"split shipments and a late reversal": `
		CAPTURE {b}card order 20 early => -NOHOLD unknown...
		FCALL authorize 1 {b}card 90 order HOLD 60 => *[:1 :90 approved nil *[:10]]
		CAPTURE {b}card order 20 early => -NOHOLD unknown...
		FCALL capture 1 {b}card order 30 first MORE => *[held :30 :0 :60 *[*[{b}card :30 :-30 :10]]]
		CAPTURE {b}card order 30 second MORE => *[held :30 :0 :30 *[*[{b}card :30 :-30 :10]]]
		CAPTURE {b}card order 30 first MORE => *[held :30 :0 :60 *[*[{b}card :30 :-30 :10]]]
		CAPTURE {b}card order 30 first => -IDCONFLICT...
		FCALL_RO balance 1 {b}card => *[:100 :60 :30 :10]
		FCALL_RO holds 1 {b}card 0 => *[0 *[*[order :30 :60 :...
		VOID {b}card order part AMOUNT 10 => *[held :0 :10 :20 *[*[{b}card :0 :-10 :20]]]
		FCALL void 1 {b}card order rest => *[voided :0 :20 :0 *[*[{b}card :0 :-20 :40]]]
		VOID {b}card order rest => *[voided :0 :20 :0 *[*[{b}card :0 :-20 :40]]]
		VOID {b}card order again => *[voided :0 :0 :0 *[*[{b}card :0 :0 :40]]]
		CAPTURE {b}card order 30 third => -NOHOLD voided...
		FCALL outcome 1 {b}card order => *[voided :60 :30 :0 :90 authorize]
		OUTCOME {b}card first => *[approved :30 :0 :0 :0 capture]
		HOLDS {b}card 0 => *[0 *[]]
		BALANCE {b}card => *[:100 :60 :0 :40]`,
	"final and forced captures": `
		AUTHORIZE 2 {b}card {b}account 30 meal HOLD 60 => *[:1 :30 approved nil *[:70 :20]]
		CAPTURE {b}card meal 20 first => *[captured :20 :10 :0 *[*[{b}card :20 :-30 :80] *[{b}account :20 :-30 :30]]]
		VOID {b}card meal reversal => *[captured :0 :0 :0 *[*[{b}card :0 :0 :80] *[{b}account :0 :0 :30]]]
		CAPTURE {b}card meal 40 second MORE => *[captured :40 :0 :0 *[*[{b}card :40 :0 :40] *[{b}account :40 :0 :-10]]]
		AUTHORIZE 1 {b}card 10 taxi HOLD 60 => *[:1 :10 approved nil *[:30]]
		CAPTURE {b}card taxi 15 tip => *[captured :15 :0 :0 *[*[{b}card :15 :-10 :25]]]`,
	"void before and after a debit": `
		DEBIT {b}card 60 first => *[:1 :40]
		VOID {b}card first part AMOUNT 10 => *[approved :0 :10 :0 *[*[{b}card :-10 :0 :50]]]
		VOID {b}card first rest => *[voided :0 :50 :0 *[*[{b}card :-50 :0 :100]]]
		VOID {b}card first again => *[voided :0 :0 :0 *[*[{b}card :0 :0 :100]]]
		DEBIT {b}card 60 first => *[:1 :40]
		OUTCOME {b}card first => *[voided :0 :60 :0 :60 debit]
		VOID {b}card second v2 => *[unknown :0 :0 :0 *[]]
		OUTCOME {b}card second => *[voided :0 :0 :0 :0 nil]
		CREDIT {b}card 1 second => -IDCONFLICT...
		DEBIT {b}card 60 second => *[:0 :100]
		CREDIT {b}card 10 fourth => *[:1 :110]
		DEBIT {b}card 60 second => *[:0 :100]
		VOID {b}card second v2 => *[unknown :0 :0 :0 *[]]
		VOID {b}card third v3 => *[unknown :0 :0 :0 *[]]
		AUTHORIZE 2 {b}card {b}account 1 third FORCE => *[:0 :0 voided nil *[:110 :50]]
		VOID {b}card fourth v4 => -NOVOID target_id...
		BALANCE {b}card => *[:100 :-10 :0 :110]`,
	"a key with open holds is not replaced": `
		AUTHORIZE 2 {b}card {b}account 40 hotel HOLD 60 => *[:1 :40 approved nil *[:60 :10]]
		SET {b}card 60 IFEQ 60 => -HELD a key with open holds cannot be replaced or deleted: change its limit with SETLIMIT...
		SET {b}account 60 ID reset => -HELD...
		SET {b}card 1 NX => nil
		MSET {b}other 1 {b}account 2 => -HELD...
		DEL {b}account => -HELD...
		DELIFEQ {b}card 60 => -HELD...
		EXPIRE {b}card 0 => -HELD...
		EXPIRE {b}card 900 => :1
		PERSIST {b}card => :1
		EXISTS {b}other => :0
		DECRBY {b}card 5 => :55
		SETLIMIT {b}card 20 lower => *[:20 :5 :40 :-25]
		VOID {b}card hotel cancel => *[voided :0 :40 :0 *[*[{b}card :0 :-40 :15] *[{b}account :0 :-40 :50]]]
		SETLIMIT {b}card 20 lower => *[:20 :5 :40 :-25]
		SET {b}account 60 ID reset => -HELD...
		DEL {b}card {b}account => :2
		BALANCE {b}card => nil
		FCALL setlimit 1 {b}card 70 create => *[:70 :0 :0 :70]`,
	"nothing returns to a new balance": `
		AUTHORIZE 2 {b}card {b}account 30 both => *[:1 :30 approved nil *[:70 :20]]
		DEBIT {b}card 60 debit => *[:1 :10]
		SET {b}card 100 => +OK
		DEBIT {b}card 1 later => *[:1 :99]
		VOID {b}card both first => *[voided :0 :30 :0 *[*[{b}card :0 :0 nil] *[{b}account :-30 :0 :50]]]
		VOID {b}card debit second => *[voided :0 :0 :0 *[*[{b}card :0 :0 nil]]]
		BALANCE {b}card => *[:100 :1 :0 :99]`,
	"options of keys": `
		AUTHORIZE 2 {b}card {b}day 30 first INIT 2 20 900 => *[:0 :0 insufficient {b}day *[:100 :20]]
		EXISTS {b}day => :0
		AUTHORIZE 3 {b}card {b}frozen {b}day 30 second INIT 3 2 900 COUNT 3 UNLESS 2 => *[:1 :30 approved nil *[:70 :0 :1]]
		AUTHORIZE 3 {b}card {b}frozen {b}day 30 second UNLESS 2 COUNT 3 INIT 3 2 900 => *[:1 :30 approved nil *[:70 :0 :1]]
		TTL {b}day => :900
		SET {b}frozen yes => +OK
		AUTHORIZE 2 {b}card {b}frozen 0 third UNLESS 2 => *[:0 :0 blocked {b}frozen *[:70 :0]]
		AUTHORIZE 2 {b}card {b}frozen 1 fourth UNLESS 2 FORCE => *[:1 :1 approved nil *[:69 :0]]
		AUTHORIZE 2 {b}card {b}frozen 1 fifth => -BADVALUE key 2: value is not an integer...
		SETLIMIT {b}frozen 1 sixth => -BADVALUE key 1...
		BALANCE {b}frozen => -ERR value is not an integer...`,
	"the lower limit decides": `
		AUTHORIZE 1 {b}day 10 first INIT 1 50 0 => *[:1 :10 approved nil *[:40]]
		AUTHORIZE 1 {b}day 30 second INIT 1 20 0 => *[:0 :0 insufficient {b}day *[:40]]
		AUTHORIZE 1 {b}day 30 third INIT 1 20 0 PARTIAL => *[:1 :10 partial {b}day *[:30]]
		AUTHORIZE 1 {b}day 40 fourth INIT 1 900 0 => *[:0 :0 insufficient {b}day *[:30]]
		BALANCE {b}day => *[:50 :20 :0 :30]`,
	"attempts include declines and are not refunded": `
		AUTHORIZE 2 {b}card {b}tries 500 first INIT 2 2 60 ATTEMPT 2 => *[:0 :0 insufficient {b}card *[:100 :1]]
		AUTHORIZE 2 {b}card {b}tries 500 first INIT 2 2 60 ATTEMPT 2 => *[:0 :0 insufficient {b}card *[:100 :1]]
		AUTHORIZE 2 {b}card {b}tries 5 second INIT 2 2 60 ATTEMPT 2 HOLD 60 => *[:1 :5 approved nil *[:95 :0]]
		VOID {b}card second cancel => *[voided :0 :5 :0 *[*[{b}card :0 :-5 :100]]]
		AUTHORIZE 2 {b}card {b}tries 0 third INIT 2 2 60 ATTEMPT 2 => *[:0 :0 insufficient {b}tries *[:100 :-1]]`,
	"raise": `
		AUTHORIZE 2 {b}card {b}account 30 hotel HOLD 60 COUNT 2 => *[:1 :30 approved nil *[:70 :49]]
		AUTHORIZE 2 {b}card {b}account 20 first RAISE hotel COUNT 2 => *[:1 :20 approved nil *[:50 :49]]
		AUTHORIZE 2 {b}card {b}account 20 first RAISE hotel COUNT 2 => *[:1 :20 approved nil *[:50 :49]]
		AUTHORIZE 2 {b}card {b}account 20 second RAISE hotel => -WRONGKEYS...
		AUTHORIZE 2 {b}card {b}account 5 third RAISE hotel COUNT 2 => *[:1 :5 approved nil *[:45 :49]]
		VOID {b}card first v1 => *[voided :0 :20 :35 *[*[{b}card :0 :-20 :65] *[{b}account :0 :0 :49]]]
		VOID {b}card first v2 => *[voided :0 :0 :0 *[]]
		OUTCOME {b}card hotel => *[held :0 :20 :35 :30 authorize]
		CAPTURE {b}card hotel 10 bill => *[captured :10 :25 :0 *[*[{b}card :10 :-35 :90] *[{b}account :1 :-1 :49]]]
		VOID {b}card third v3 => *[voided :0 :0 :0 *[]]
		AUTHORIZE 2 {b}card {b}account 5 fourth RAISE hotel COUNT 2 => -NOHOLD captured...
		MGET {b}card {b}account => *[90 49]`,
	"overflow": `
		AUTHORIZE 2 {b}card {b}account 30 hotel HOLD 60 => *[:1 :30 approved nil *[:70 :20]]
		AUTHORIZE 2 {b}card {b}account 9223372036854775800 night RAISE hotel FORCE => -BADVALUE increment or decrement would overflow...
		INCRBY {b}account 9223372036854775780 => -ERR increment or decrement would overflow
		DECRBY {b}account 9223372036854775800 => :-9223372036854775780
		CAPTURE {b}card hotel 80 bill => -BADVALUE increment or decrement would overflow...
		AUTHORIZE 2 {b}card {b}account 50 forced FORCE => -BADVALUE increment or decrement would overflow...
		OUTCOME {b}card hotel => *[held :0 :0 :30 :30 authorize]
		BALANCE {b}card => *[:100 :0 :30 :70]`,
	"set with an ID": `
		SET {b}card 200 IFEQ 100 ID first => +OK
		SET {b}card 1 NX ID second => nil
		SET {b}card 300 GET ID third => 200
		DEBIT {b}card 60 debit => *[:1 :240]
		SET {b}card 200 ID first IFEQ 100 => +OK
		SET {b}card 1 NX ID second => nil
		SET {b}card 300 GET ID third => 200
		SET {b}card 201 IFEQ 100 ID first => -IDCONFLICT...
		SET {b}card 1 ID debit => -IDCONFLICT...
		SET {b}card 4 ID fourth ID fifth => -ERR syntax error...
		OUTCOME {b}card first => *[approved :0 :0 :0 :0 set]
		OUTCOME {b}card second => *[declined :0 :0 :0 :0 set]
		GET {b}card => 240`,
	"set with a limit": `
		SET {b}new 30 NX LIMIT 100 => +OK
		SET {b}new 40 NX LIMIT 200 => nil
		DEBIT {b}new 5 first => *[:1 :25]
		BALANCE {b}new => *[:100 :75 :0 :25]
		SET {b}new 7 ID second LIMIT 9 => +OK
		SET {b}new 7 LIMIT 8 ID second => -IDCONFLICT...
		SET {b}new text LIMIT 8 => -ERR invalid command: with LIMIT...
		SET {b}new 1 LIMIT x => -ERR LIMIT is "x"...
		BALANCE {b}new => *[:9 :2 :0 :7]`,
	"an option is no ID": `
		AUTHORIZE 1 {b}card 10 FORCE => -ERR request_id is missing: "FORCE" is the name of an option...
		AUTHORIZE 1 {b}card 10 hold 60 => -ERR request_id is missing...
		AUTHORIZE 1 {b}card 10 r RAISE PARTIAL => -ERR RAISE hold_id: hold_id is missing...
		CAPTURE {b}card order 10 MORE => -ERR request_id is missing...
		VOID {b}card order AMOUNT 5 => -ERR request_id is missing...
		VOID {b}card AMOUNT 5 => -ERR target_id is missing...
		SET {b}card 1 ID NX => -ERR request_id is missing...
		DEBIT {b}card 1 r FORCE => -ERR wrong number of arguments...
		GET {b}card => 100`,
	"invalid requests": `
		AUTHORIZE 0 {b}card 1 r => -ERR numkeys is "0"...
		AUTHORIZE 9 {b}card 1 r => -ERR numkeys is "9"...
		AUTHORIZE 2 {b}card {b}1 r => -ERR numkeys is 2...
		AUTHORIZE 2 {b}card other 1 r => -CROSSSLOT...
		AUTHORIZE 2 {b}card {b}card 1 r => -ERR invalid command: keys 1 and 2 are equal...
		AUTHORIZE 17 b b b b b b b b b b b b b b b b b 1 r => -ERR invalid command: 17 keys...
		AUTHORIZE 1 {b}card -1 r => -ERR amount is "-1"...
		AUTHORIZE 1 {b}card 12.50 r => -ERR amount is "12.50"...
		AUTHORIZE 1 {b}card 1 r HOLD => -ERR syntax error: expected HOLD seconds...
		AUTHORIZE 1 {b}card 1 r HOLD 0 => -ERR HOLD seconds: seconds is "0"...
		AUTHORIZE 1 {b}card 1 r HOLD 1 HOLD 2 => -ERR HOLD seconds: the option is repeated...
		AUTHORIZE 1 {b}card 1 r PARTIAL FORCE => -ERR FORCE: PARTIAL and FORCE exclude each other...
		AUTHORIZE 1 {b}card 1 r COUNT 2 => -ERR COUNT index: index is "2", expected an integer from 1 to 1...
		AUTHORIZE 1 {b}card 1 r UNLESS 1 => -ERR invalid command: key 1 is charged the amount...
		AUTHORIZE 1 {b}card 1 r INIT 1 x 0 => -ERR INIT index limit seconds: limit is "x"...
		AUTHORIZE 1 {b}card 1 r RAISE r => -ERR invalid command: request_id must differ...
		AUTHORIZE 1 {b}card 1 r OTHER => -ERR syntax error: "OTHER"...
		CAPTURE {b}card 10 order r => -ERR amount is "order"...
		CAPTURE {b}card order 10 r FINAL => -ERR syntax error: expected CAPTURE...
		CAPTURE {b}card r 10 r => -ERR invalid command: request_id must differ...
		VOID {b}card order r AMOUNT 0 => -ERR AMOUNT is "0"...
		VOID {b}card order r 5 => -ERR syntax error: expected VOID...
		SETLIMIT {b}card -1 r => -ERR limit is "-1"...
		HOLDS {b}card next => -ERR cursor is "next"...
		FCALL_RO void 1 {b}card order r => -ERR unknown function "void"...
		COMMAND GETKEYS AUTHORIZE 2 x y 1 r => *[x y]
		OUTCOME {b}card r => *[unknown :0 :0 :0 :0 nil]
		GET {b}card => 100`,
}

func TestPaymentCommands(t *testing.T) {
	for name, script := range paymentScripts {
		t.Run(name, func(t *testing.T) {
			h := startCommittingHarness(t)
			h.callOnLoop(func() { h.replica.state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionPayments) })
			h.connectClient().runScript("MSET {b}card 100 {b}account 50 => +OK" + script)
		})
	}
}

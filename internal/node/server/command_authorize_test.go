package server

import "testing"

// authorizationScripts are scripts of runScript. Each begins with limits of 100 in {b}card and 50 in {b}account.
var authorizationScripts = map[string]string{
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
		AUTHORIZE 2 {b}card {b}missing 1 eighth => -NOKEY the key does not exist: "{b}missing"...
		OUTCOME {b}card first => *[declined :0]
		OUTCOME {b}card third => *[approved :20]
		OUTCOME {b}account third => *[unknown :0]
		CAPTURE {b}card 20 third => -NOHOLD approved...`,
	"capture and void": `
		CAPTURE {b}card 20 hold => -NOHOLD unknown...
		FCALL authorize 2 {b}card {b}account 30 hold HOLD 60 => *[:1 :30 approved nil *[:70 :20]]
		FCALL_RO outcome 1 {b}card hold => *[held :30]
		FCALL capture 1 {b}card 60 hold => *[captured :60]
		CAPTURE {b}card 60 hold => *[captured :60]
		CAPTURE {b}card 20 hold => -IDCONFLICT...
		MGET {b}card {b}account => *[40 -10]
		FCALL void 1 {b}card hold => *[voided :60]
		VOID {b}card hold => *[voided :60]
		CAPTURE {b}card 60 hold => *[captured :60]
		CAPTURE {b}card 20 hold => -NOHOLD voided...
		AUTHORIZE 1 {b}card 30 other HOLD 60 => *[:1 :30 approved nil *[:70]]
		VOID {b}card other => *[voided :30]
		CAPTURE {b}card 30 other => -NOHOLD voided...
		MGET {b}card {b}account => *[100 50]`,
	"void before and after a debit": `
		DEBIT {b}card 60 first => *[:1 :40]
		VOID {b}card first => *[voided :60]
		DEBIT {b}card 60 first => *[:1 :40]
		VOID {b}card second => *[unknown :0]
		DEBIT {b}card 60 second => *[:0 :100]
		DEBIT {b}card 60 second FORCE => *[:0 :100]
		AUTHORIZE 2 {b}card {b}account 1 second FORCE => *[:0 :0 voided nil *[:100 :50]]
		CREDIT {b}card 1 second => -IDCONFLICT...
		VOID {b}card second => *[unknown :0]
		OUTCOME {b}card second => *[voided :0]
		DEBIT {b}card 110 third FORCE => *[:1 :-10]
		DEBIT {b}card 110 third FORCE => *[:1 :-10]
		DEBIT {b}card 110 third => -IDCONFLICT...
		CREDIT {b}card 10 fourth => *[:1 :0]
		VOID {b}card fourth => -IDCONFLICT...`,
	"nothing returns to a new balance": `
		AUTHORIZE 2 {b}card {b}account 30 hold HOLD 60 => *[:1 :30 approved nil *[:70 :20]]
		DEBIT {b}card 60 debit => *[:1 :10]
		SET {b}card 100 => +OK
		DEBIT {b}card 1 later => *[:1 :99]
		DEL {b}account => :1
		VOID {b}card hold => *[voided :30]
		VOID {b}card debit => *[voided :60]
		MGET {b}card {b}account => *[99 nil]`,
	"options of keys": `
		AUTHORIZE 2 {b}card {b}day 30 first INIT 2 20 900 => *[:0 :0 insufficient {b}day *[:100 :20]]
		EXISTS {b}day => :0
		AUTHORIZE 3 {b}card {b}frozen {b}day 30 second INIT 3 2 900 COUNT 3 UNLESS 2 => *[:1 :30 approved nil *[:70 :0 :1]]
		AUTHORIZE 3 {b}card {b}frozen {b}day 30 second UNLESS 2 COUNT 3 INIT 3 2 900 => *[:1 :30 approved nil *[:70 :0 :1]]
		TTL {b}day => :900
		SET {b}frozen yes => +OK
		AUTHORIZE 2 {b}card {b}frozen 0 third UNLESS 2 => *[:0 :0 blocked {b}frozen *[:70 :0]]
		AUTHORIZE 2 {b}card {b}frozen 1 fourth UNLESS 2 FORCE => *[:1 :1 approved nil *[:69 :0]]
		AUTHORIZE 2 {b}card {b}frozen 1 fifth => -ERR value is not an integer or out of range: "{b}frozen"...`,
	"raise": `
		AUTHORIZE 2 {b}card {b}account 30 hold HOLD 60 COUNT 2 => *[:1 :30 approved nil *[:70 :49]]
		AUTHORIZE 2 {b}card {b}account 20 first RAISE hold COUNT 2 => *[:1 :20 approved nil *[:50 :49]]
		AUTHORIZE 2 {b}card {b}account 20 first RAISE hold COUNT 2 => *[:1 :20 approved nil *[:50 :49]]
		AUTHORIZE 2 {b}card {b}account 20 second RAISE hold => -IDCONFLICT the hold of hold_id...
		AUTHORIZE 2 {b}card {b}account 5 third RAISE hold COUNT 2 => *[:1 :5 approved nil *[:45 :49]]
		VOID {b}card first => *[voided :20]
		OUTCOME {b}card hold => *[held :35]
		CAPTURE {b}card 10 hold => *[captured :10]
		VOID {b}card third => *[voided :0]
		AUTHORIZE 2 {b}card {b}account 5 fourth RAISE hold COUNT 2 => -NOHOLD captured...
		MGET {b}card {b}account => *[90 49]`,
	"overflow": `
		AUTHORIZE 2 {b}card {b}account 30 hold HOLD 60 => *[:1 :30 approved nil *[:70 :20]]
		AUTHORIZE 2 {b}card {b}account 9223372036854775800 raise RAISE hold FORCE => -ERR increment or decrement would overflow...
		INCRBY {b}account 9223372036854775780 => :9223372036854775800
		VOID {b}card hold => -ERR increment or decrement would overflow...
		SET {b}account -9223372036854775800 => +OK
		CAPTURE {b}card 40 hold => -ERR increment or decrement would overflow...
		AUTHORIZE 2 {b}card {b}account 10 forced FORCE => -ERR increment or decrement would overflow...
		DEBIT {b}account 10 debit FORCE => -ERR increment or decrement would overflow...
		OUTCOME {b}card hold => *[held :30]
		GET {b}card => 70`,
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
		VOID {b}card first => -IDCONFLICT...
		OUTCOME {b}card first => *[approved :0]
		OUTCOME {b}card second => *[declined :0]
		GET {b}card => 240`,
	"repeated options of SET": `
		SET b 1 NX NX GET GET => nil
		SET b 2 XX XX EX x EX 20 => +OK
		SET b 3 KEEPTTL KEEPTTL => +OK
		TTL b => :20
		SET b 4 EX 10 PX 20 => -ERR syntax error...
		SET b 4 EX x BAD => -ERR syntax error...
		SET b 4 IFEQ 3 IFEQ 3 => -ERR syntax error...
		SET b 4 ID first ID second => -ERR syntax error...`,
	"invalid requests": `
		AUTHORIZE 0 {b}card 1 id => -ERR numkeys is "0"...
		AUTHORIZE 9 {b}card 1 id => -ERR numkeys is "9"...
		AUTHORIZE 2 {b}card {b}1 id => -ERR numkeys is 2...
		AUTHORIZE 2 {b}card other 1 id => -CROSSSLOT...
		AUTHORIZE 2 {b}card {b}card 1 id => -ERR invalid command: keys 1 and 2 are equal...
		AUTHORIZE 17 b b b b b b b b b b b b b b b b b 1 id => -ERR invalid command: 17 keys...
		AUTHORIZE 1 {b}card -1 id => -ERR amount "-1"...
		AUTHORIZE 1 {b}card 1 id HOLD => -ERR syntax error: expected HOLD seconds...
		AUTHORIZE 1 {b}card 1 id HOLD 0 => -ERR HOLD seconds: seconds is "0"...
		AUTHORIZE 1 {b}card 1 id HOLD 1 HOLD 2 => -ERR HOLD seconds: the option is repeated...
		AUTHORIZE 1 {b}card 1 id PARTIAL FORCE => -ERR FORCE: PARTIAL and FORCE exclude each other...
		AUTHORIZE 1 {b}card 1 id COUNT 2 => -ERR COUNT index: index is "2", expected an integer from 1 to 1...
		AUTHORIZE 1 {b}card 1 id UNLESS 1 => -ERR invalid command: UNLESS names key 1...
		AUTHORIZE 1 {b}card 1 id INIT 1 x 0 => -ERR INIT index value seconds: value "x"...
		AUTHORIZE 1 {b}card 1 id RAISE id => -ERR invalid command: hold_id...
		AUTHORIZE 1 {b}card 1 id OTHER => -ERR syntax error: "OTHER"...
		DEBIT {b}card 1 id PARTIAL => -ERR syntax error...
		FCALL_RO void 1 {b}card id => -ERR unknown function "void"...
		COMMAND GETKEYS AUTHORIZE 2 x y 1 id => *[x y]
		OUTCOME {b}card id => *[unknown :0]
		GET {b}card => 100`,
}

func TestAuthorizationCommands(t *testing.T) {
	for name, script := range authorizationScripts {
		t.Run(name, func(t *testing.T) {
			startCommittingHarness(t).connectClient().runScript("MSET {b}card 100 {b}account 50 => +OK" + script)
		})
	}
}

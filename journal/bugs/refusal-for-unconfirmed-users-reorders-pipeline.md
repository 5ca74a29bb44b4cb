# A write behind one that was refused for unconfirmed users executed

**Found by** a model that checked [the lease of a gateway's users](emptied-machine-keeps-removed-user.md), before any release had it. A `SET` got `TRYAGAIN`, but later ones of its pipeline executed once the majority had returned. Resending the first overwrote them.

**Cause.** The access check refuses a request before its session sees it, so the rule that refuses the writes behind a refused one did not apply.

**Fix.** The refusal extends to all requests that arrive before its reply leaves. If that reply waited behind another, the next request is refused too, although it may have arrived later.

**Test.** `TestRefusalForUnconfirmedUsersExtendsToTheRestOfThePipeline`.
One rerun on processes gave three refusals and then executed writes. Its client kept sending without reading, so it cannot show which writes arrived after the reply had left. Those execute, as after any `TRYAGAIN`.

# Any 400 counted as delivered (L9)

**Found by** the code reviewer.

**How it showed.** By reading: plain HTTP to a TLS port, or a proxy's refusal, was taken for success.

**Cause.** Alertmanager answers 400 when it has stored all but some invalid alerts, and the sender assumed that.

**Fix.** Only a 2xx that is not a web page is a success. After a 400 the other batches and the ends are still sent, and the delivery is tried again and [shown as failing](client-leader-without-alertmanager.md).

**Tests.** `TestOnlyARealSuccessCountsAsDelivered`.

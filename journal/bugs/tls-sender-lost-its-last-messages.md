# A sender over TLS 1.3 lost its last messages

**Fixed.** Lost data. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** 646 of 20,000 messages were stored, with no gap.

**Cause.** The peer sent a session ticket. A socket that is closed with unread bytes is reset, and drops what it has yet to send.

**Fix.** The listener sends no tickets, and reports a TLS stream that breaks off. The JDK has no switch for one context, but gives no ticket to a session that would outlive it. By its source, TLS 1.2 would then promise a ticket and send none, so stateless tickets are off as well.

**Test.** `ShippersIT.aSenderOverTlsIsSentNoTicket`.

**Cost.** Each connection has a full handshake.

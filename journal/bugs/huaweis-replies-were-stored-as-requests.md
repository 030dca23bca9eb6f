# A Huawei's replies were stored as requests

**Fixed.** Wrong answer. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** Ten web servers seemed to have begun connections.

**Cause.** Element 232 made a record two-way, though it was always zero.

**Fix.** A record that counts packets one way only is two-way only if it has bytes back. Learning that for each template would make rows depend on their order.

**Test.** `LookAlikesTest`.

**Cost.** An unanswered flow of a truly two-way template of that form may have `reply` NULL.

/** What happens before a peer's JVM starts: choosing its options, and making its startup cache. */
package org.muster.cli.launching;

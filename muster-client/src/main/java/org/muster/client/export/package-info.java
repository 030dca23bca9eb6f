/**
 * Turns an answer into a file for another tool: a firewall, a threat intelligence platform or a
 * spreadsheet. The peer and the command line share this code, so both write the same bytes.
 */
package org.muster.client.export;

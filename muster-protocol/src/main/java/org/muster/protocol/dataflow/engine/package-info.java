/** What the dataflow needs from outside: computing on rows, and storing an answer. */
package org.muster.protocol.dataflow.engine;

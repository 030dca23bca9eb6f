/** What the roles must agree on: their calls, their times, and what a set of seals amounts to. */
package org.muster.protocol.dataflow.manifest;
